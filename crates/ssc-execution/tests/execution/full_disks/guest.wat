;; A service whose calls, replies and values have any size. Its argument is the `Parameters` of `mod.rs`, at address 0.
(module
  (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
  (import "ssc" "get_caller" (func $get_caller (param i32 i32) (result i32)))
  (import "ssc" "storage_get" (func $storage_get (param i32 i32 i32 i32) (result i32)))
  (import "ssc" "storage_put" (func $storage_put (param i32 i32 i32 i32)))
  (import "ssc" "storage_delete" (func $storage_delete (param i32 i32)))
  (import "ssc" "storage_delete_range" (func $storage_delete_range (param i32 i32 i32 i32)))
  (import "ssc" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "take_result" (func $take_result (param i32 i32 i32) (result i32)))
  (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
  (import "ssc" "set_named_timer" (func $set_named_timer (param i32 i32 i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "log" (func $log (param i32 i32)))
  (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (memory (export "memory") 9)
  (data (i32.const 500000) "serve_call")
  ;; The fields of the argument.
  (global $call_count i32 (i32.const 0))
  (global $value_bytes i32 (i32.const 4))
  (global $callee_delay_ms i32 (i32.const 8))
  (global $caller_delay_ms i32 (i32.const 12))
  (global $padding_bytes i32 (i32.const 16))
  (global $is_one_way i32 (i32.const 20))
  (global $sequence i32 (i32.const 24))
  (global $callee_length i32 (i32.const 28))
  (global $callee i32 (i32.const 32))
  (global $key_step i32 (i32.const 60))
  (global $start_deadline_ms i32 (i32.const 64))
  ;; Buffers. `$results` holds the `CallCounts`, and `$runs` the run count and the count of calls out of order.
  (global $method i32 (i32.const 500000))
  (global $results i32 (i32.const 500016))
  (global $runs i32 (i32.const 500032))
  (global $last_sequence i32 (i32.const 500040))
  (global $buffer i32 (i32.const 500048))
  (global $handles i32 (i32.const 501000))

  (func $increment_counter (param $address i32)
    (i32.store (local.get $address) (i32.add (i32.load (local.get $address)) (i32.const 1))))
  (func $locate_handle (param $index i32) (result i32)
    (i32.add (global.get $handles) (i32.mul (local.get $index) (i32.const 4))))
  (func $read_argument (drop (call $get_argument (i32.const 0) (i32.const 500000))))
  (func $read_runs (drop (call $storage_get (global.get $method) (i32.const 1) (global.get $runs) (i32.const 8))))
  (func $reply_results (call $reply (global.get $results) (i32.const 16) (i32.const 0)))
  (func $reply_value (call $reply (i32.const 0) (i32.load (global.get $value_bytes)) (i32.const 0)))

  (func (export "ssc_query_get_runs") (call $read_runs) (call $reply (global.get $runs) (i32.const 8) (i32.const 0)))
  (func $write_value
    (call $storage_put (global.get $sequence) (i32.const 4) (i32.const 0) (i32.load (global.get $value_bytes)))
    (call $reply_results))
  (func (export "ssc_update_write_value") (call $read_argument) (call $write_value))
  ;; Sleeps for `$caller_delay_ms`, then `$call_count` times without a delay, and writes.
  (func $sleep_before_write (param $delay_ms i64)
    (i32.store (global.get $handles) (i32.const -2))
    (i32.store (global.get $buffer) (call $sleep (local.get $delay_ms)))
    (call $suspend (global.get $buffer) (i32.const 1) (i32.const 0)))
  (func (export "ssc_update_write_later")
    (call $read_argument)
    (call $sleep_before_write (i64.load32_u (global.get $caller_delay_ms))))
  (func (export "ssc_update_log_and_trap") (local $count i32)
    (call $read_argument)
    (loop $next_line
      (call $log (i32.const 1000) (i32.load (global.get $value_bytes)))
      (local.set $count (i32.add (local.get $count) (i32.const 1)))
      (br_if $next_line (i32.lt_u (local.get $count) (i32.load (global.get $call_count)))))
    unreachable)
  (func (export "ssc_update_delete_value")
    (call $read_argument)
    (call $storage_delete (global.get $sequence) (i32.const 4))
    (call $reply_results))

  ;; Each of the `$call_count` keys is a big-endian number, followed by `$padding_bytes` that depend on it.
  (func $change_rows (param $is_deletion i32) (local $count i32) (local $key i32) (local $key_bytes i32)
    (call $read_argument)
    (local.set $key_bytes (i32.add (i32.const 4) (i32.load (global.get $padding_bytes))))
    (loop $next_row
      (local.set $key
        (i32.mul (i32.add (i32.load (global.get $sequence)) (local.get $count)) (i32.load (global.get $key_step))))
      (memory.fill (global.get $buffer) (local.get $key) (local.get $key_bytes))
      (i32.store (global.get $buffer) (i32.or
        (i32.and (i32.rotl (local.get $key) (i32.const 8)) (i32.const 0x00ff00ff))
        (i32.and (i32.rotr (local.get $key) (i32.const 8)) (i32.const 0xff00ff00))))
      (if (local.get $is_deletion)
        (then (call $storage_delete (global.get $buffer) (local.get $key_bytes)))
        (else (call $storage_put
          (global.get $buffer) (local.get $key_bytes) (i32.const 0) (i32.load (global.get $value_bytes)))))
      (local.set $count (i32.add (local.get $count) (i32.const 1)))
      (br_if $next_row (i32.lt_u (local.get $count) (i32.load (global.get $call_count)))))
    (call $reply_results))
  (func (export "ssc_update_write_rows") (call $change_rows (i32.const 0)))
  (func (export "ssc_update_delete_rows") (call $change_rows (i32.const 1)))
  ;; Removes all keys below "s" with one range removal, and then writes rows.
  (func (export "ssc_update_replace_rows")
    (call $storage_delete_range (i32.const 0) (i32.const 0) (global.get $method) (i32.const 1))
    (call $change_rows (i32.const 0)))

  ;; Numbers the calls to each callee, and sends them until one is refused. Then it awaits them and its sleep.
  (func (export "ssc_update_send_calls") (local $count i32) (local $handle i32)
    (call $read_argument)
    (drop (call $storage_get (global.get $callee) (i32.const 32) (global.get $sequence) (i32.const 4)))
    (loop $next_call
      (call $increment_counter (global.get $sequence))
      (local.set $handle (call $call
        (global.get $callee) (i32.load (global.get $callee_length)) (global.get $method) (i32.const 10)
        (i32.const 0) (i32.add (i32.const 64) (i32.load (global.get $padding_bytes)))
        (i32.load (global.get $is_one_way)) (i64.load (global.get $start_deadline_ms))))
      (if (i32.ge_s (local.get $handle) (i32.const 0)) (then
        (i32.store (call $locate_handle (local.get $count)) (local.get $handle))
        (local.set $count (i32.add (local.get $count) (i32.const 1)))
        (br_if $next_call (i32.lt_u (local.get $count) (i32.load (global.get $call_count)))))))
    (call $storage_put (global.get $callee) (i32.const 32) (global.get $sequence) (i32.const 4))
    (i32.store (global.get $results) (local.get $count))
    (if (i32.load (global.get $is_one_way)) (then (return (call $reply_results))))
    (i32.store (call $locate_handle (local.get $count)) (call $sleep (i64.load32_u (global.get $caller_delay_ms))))
    (call $suspend (global.get $handles) (i32.add (local.get $count) (i32.const 1)) (i32.const 0)))

  ;; Sends a one-way lifecycle call. A module digest, an empty argument and a method of `$value_bytes` follow the `Parameters`.
  (func (export "ssc_update_manage_child")
    (call $read_argument)
    (i32.store (global.get $results) (i32.ge_s
      (call $call
        (global.get $callee) (i32.load (global.get $callee_length)) (i32.const 97) (i32.load (global.get $value_bytes))
        (i32.const 64) (i32.const 33) (i32.const 1) (i64.const 0))
      (i32.const 0)))
    (call $reply_results))

  ;; A client passes the sequence 0, and is not counted.
  (func (export "ssc_update_serve_call") (local $caller_length i32)
    (call $read_argument)
    (if (i32.load (global.get $sequence)) (then
      (local.set $caller_length (call $get_caller (global.get $buffer) (i32.const 512)))
      (drop (call $storage_get (global.get $buffer) (local.get $caller_length) (global.get $last_sequence) (i32.const 4)))
      (call $storage_put (global.get $buffer) (local.get $caller_length) (global.get $sequence) (i32.const 4))
      (call $read_runs)
      (call $increment_counter (global.get $runs))
      (if (i32.le_u (i32.load (global.get $sequence)) (i32.load (global.get $last_sequence)))
        (then (call $increment_counter (i32.add (global.get $runs) (i32.const 4)))))
      (call $storage_put (global.get $method) (i32.const 1) (global.get $runs) (i32.const 8))))
    (if (i32.eqz (i32.load (global.get $callee_delay_ms))) (then (return (call $reply_value))))
    (i32.store (global.get $buffer) (call $sleep (i64.load32_u (global.get $callee_delay_ms))))
    (call $suspend (global.get $buffer) (i32.const 1) (i32.const 0)))

  ;; Sets one timer for each key below `$call_count`, with that key as its name. It runs the method `$callee`.
  (func $set_timers
    (i32.store (global.get $sequence) (i32.const 0))
    (loop $next_timer
      (if (call $set_named_timer
            (global.get $sequence) (i32.const 4) (global.get $callee) (i32.load (global.get $callee_length))
            (i32.const 0) (i32.add (i32.const 64) (i32.load (global.get $padding_bytes)))
            (i64.load32_u (global.get $callee_delay_ms)))
        (then unreachable))
      (call $increment_counter (global.get $sequence))
      (br_if $next_timer (i32.lt_u (i32.load (global.get $sequence)) (i32.load (global.get $call_count))))))
  (func (export "ssc_update_set_timers") (call $read_argument) (call $set_timers) (call $reply_results))
  (func $replace_timers
    (call $set_timers)
    (i32.store (global.get $handles) (i32.const -1))
    (i32.store (global.get $buffer) (call $sleep (i64.const 0)))
    (call $suspend (global.get $buffer) (i32.const 1) (i32.const 0)))
  (func (export "ssc_update_replace_timers_forever") (call $read_argument) (call $replace_timers))

  ;; The first of `$handles` is 0 in `serve_call`, -1 in `replace_timers_forever`, and -2 in `write_later`.
  (func (export "ssc_resume") (local $index i32) (local $length i32)
    (if (i32.eq (i32.load (global.get $handles)) (i32.const -2)) (then
      (call $increment_counter (global.get $results))
      (if (i32.gt_u (i32.load (global.get $results)) (i32.load (global.get $call_count)))
        (then (call $write_value))
        (else (call $sleep_before_write (i64.const 0))))
      (return)))
    (if (i32.eq (i32.load (global.get $handles)) (i32.const -1)) (then (return (call $replace_timers))))
    (if (i32.eqz (i32.load (global.get $handles))) (then (return (call $reply_value))))
    (loop $next_result
      (if (i32.lt_u (local.get $index) (i32.load (global.get $results))) (then
        (i32.store (global.get $buffer) (i32.const 0))
        (local.set $length
          (call $take_result (i32.load (call $locate_handle (local.get $index))) (global.get $buffer) (i32.const 512)))
        (if (i32.and
              (i32.eqz (i32.load8_u (global.get $buffer)))
              (i32.eq (local.get $length) (i32.add (i32.load (global.get $value_bytes)) (i32.const 1))))
          (then (call $increment_counter (i32.add (global.get $results) (i32.const 4)))))
        ;; `Failed` with `StorageFull`, counted by `has_committed`.
        (if (i32.eq (i32.load16_u (global.get $buffer)) (i32.const 0x0302)) (then
          (call $increment_counter (i32.add (global.get $results)
            (select (i32.const 8) (i32.const 12) (i32.load8_u offset=2 (global.get $buffer)))))))
        (local.set $index (i32.add (local.get $index) (i32.const 1)))
        (br $next_result))))
    (call $reply_results)))
