;; The argument of each method is the name of its signal or the request of its external call. Timeouts are 10 s.
;;
;; Memory:  16 endpoint   24 CBOR null   32 handles   48 reply   1024 argument   1048576 result
(module
  (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
  (import "ssc" "get_time_ms" (func $get_time_ms (result i64)))
  (import "ssc" "send_signal" (func $send_signal (param i32 i32) (result i32)))
  (import "ssc" "take_signal" (func $take_signal (param i32 i32) (result i32)))
  (import "ssc" "wait_for_signal" (func $wait_for_signal (param i32 i32 i64) (result i32)))
  (import "ssc" "call_external" (func $call_external (param i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "draw_random_bytes" (func $draw_random_bytes (result i32)))
  (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
  (import "ssc" "take_result" (func $take_result (param i32 i32 i32) (result i32)))
  (import "ssc" "drop_handle" (func $drop_handle (param i32)))
  (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (memory (export "memory") 32)
  (data (i32.const 16) "cards\00\00\00\f6")
  (global $length (mut i32) (i32.const 0))
  (global $deadline_ms (mut i64) (i64.const 0))
  ;; What the resumption does: 0 takes the signal, 1 also traps, 2 replies with the result, 3 drops the call and sleeps, 4 replies.
  (global $mode (mut i32) (i32.const 0))

  (func $read_argument (result i32 i32)
    (global.set $length (call $get_argument (i32.const 1024) (i32.const 1000000)))
    (i32.const 1024) (global.get $length))

  ;; Replies with a CBOR integer from -24 to 23.
  (func $reply_with_number (param $number i32)
    (i32.store8 (i32.const 48)
      (select (i32.sub (i32.const 31) (local.get $number)) (local.get $number) (i32.lt_s (local.get $number) (i32.const 0))))
    (call $reply (i32.const 48) (i32.const 1) (i32.const 0)))

  ;; Suspends on the handle $status, or replies with that refusal.
  (func $await_status (param $status i32)
    (if (i32.lt_s (local.get $status) (i32.const 0)) (then (return (call $reply_with_number (local.get $status)))))
    (i32.store (i32.const 32) (local.get $status))
    (call $suspend (i32.const 32) (i32.const 1) (i32.const 0)))

  (func $wait_until_deadline
    (call $await_status
      (call $wait_for_signal (i32.const 1024) (global.get $length) (i64.sub (global.get $deadline_ms) (call $get_time_ms)))))

  (func $start_wait (export "ssc_update_wait")
    (call $read_argument) drop drop
    (global.set $deadline_ms (i64.add (call $get_time_ms) (i64.const 10000)))
    (call $wait_until_deadline))

  (func (export "ssc_update_wait_and_trap") (global.set $mode (i32.const 1)) (call $start_wait))

  (func (export "ssc_update_wait_and_send")
    (call $start_wait)
    (drop (call $send_signal (i32.const 1024) (global.get $length))))

  (func (export "ssc_update_send") (call $reply_with_number (call $send_signal (call $read_argument))))

  (func (export "ssc_update_send_and_trap") (drop (call $send_signal (call $read_argument))) unreachable)

  (func (export "ssc_update_take") (call $reply_with_number (call $take_signal (call $read_argument))))

  (func (export "ssc_query_take_in_query") (call $reply_with_number (call $take_signal (call $read_argument))))

  (func $start_call (result i32)
    (call $call_external (i32.const 16) (i32.const 5) (call $read_argument) (i64.const 10000)))

  (func (export "ssc_update_call") (global.set $mode (i32.const 2)) (call $await_status (call $start_call)))

  (func (export "ssc_update_draw") (global.set $mode (i32.const 2)) (call $await_status (call $draw_random_bytes)))

  (func (export "ssc_update_call_and_reply") (call $reply_with_number (call $start_call)))

  (func (export "ssc_update_call_and_trap") (drop (call $start_call)) unreachable)

  (func (export "ssc_update_call_and_drop")
    (global.set $mode (i32.const 3))
    (i32.store (i32.const 36) (call $start_call))
    (call $await_status (call $sleep (i64.const 500))))

  (func (export "ssc_resume")
    (local $length i32) (local $has_signal i32)
    (local.set $length (call $take_result (i32.load (i32.const 32)) (i32.const 1048576) (i32.const 1048576)))
    (if (i32.eq (global.get $mode) (i32.const 2))
      (then (return (call $reply (i32.const 1048576) (local.get $length) (i32.const 0)))))
    (if (i32.eq (global.get $mode) (i32.const 3)) (then
      (global.set $mode (i32.const 4))
      (call $drop_handle (i32.load (i32.const 36)))
      (return (call $await_status (call $sleep (i64.const 500))))))
    (if (i32.eq (global.get $mode) (i32.const 4)) (then (return (call $reply_with_number (i32.const 0)))))
    (local.set $has_signal (call $take_signal (i32.const 1024) (global.get $length)))
    (if (global.get $mode) (then unreachable))
    (if (i32.or (local.get $has_signal) (i64.ge_u (call $get_time_ms) (global.get $deadline_ms)))
      (then (call $reply_with_number (local.get $has_signal)))
      (else (call $wait_until_deadline)))))
