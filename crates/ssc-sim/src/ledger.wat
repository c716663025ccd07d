;; The guest of the simulator: an account with a journal of all that it does. guest.rs describes the formats.
;;
;; Memory:  32 marker key   37 marker   768 schema
;;          64 head (length, then the last entry: kind, id, detail, balance)   96 key   110 head of the reply of `run` and `pay`   112 reply   128 device
;;          171 result key   180 request of an external call   192 its result   224 signal key   232 signal name, or remaining draws
;;          240 key of an anonymous update   896 row keys   912 timer key   928 provider key   1008 service name
;;          8192 copy of the rows   16384 scanned rows, or the runs of a timer
;;          256 awaited handles   512 their call records   1024 argument, or the journal in `list`   102400 result
(module
  (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
  (import "ssc" "get_device" (func $get_device (param i32 i32) (result i32)))
  (import "ssc" "get_time_ms" (func $get_time_ms (result i64)))
  (import "ssc" "storage_get" (func $storage_get (param i32 i32 i32 i32) (result i32)))
  (import "ssc" "storage_put" (func $storage_put (param i32 i32 i32 i32)))
  (import "ssc" "storage_delete_range" (func $storage_delete_range (param i32 i32 i32 i32)))
  (import "ssc" "storage_scan" (func $storage_scan (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (import "ssc" "purge_events" (func $purge_events (param i64)))
  (import "ssc" "get_block_time_ms" (func $get_block_time_ms (result i64)))
  (import "ssc" "get_service_name" (func $get_service_name (param i32 i32) (result i32)))
  (import "ssc" "verify_signature" (func $verify_signature (param i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (import "ssc" "set_scheduled_timer" (func $set_scheduled_timer (param i32 i32 i32 i32 i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "cancel_timer" (func $cancel_timer (param i32 i32) (result i32)))
  (import "ssc" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "set_timer" (func $set_timer (param i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "emit_event" (func $emit_event (param i32 i32) (result i64)))
  (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
  (import "ssc" "wait_for_credit" (func $wait_for_credit (param i32 i32 i32 i64) (result i32)))
  (import "ssc" "send_signal" (func $send_signal (param i32 i32) (result i32)))
  (import "ssc" "take_signal" (func $take_signal (param i32 i32) (result i32)))
  (import "ssc" "wait_for_signal" (func $wait_for_signal (param i32 i32 i64) (result i32)))
  (import "ssc" "call_external" (func $call_external (param i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "draw_random_bytes" (func $draw_random_bytes (result i32)))
  (import "ssc" "take_result" (func $take_result (param i32 i32 i32) (result i32)))
  (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (import "ssc" "reply_with_call" (func $reply_with_call (param i32 i32 i32)))
  (memory (export "memory") 2 2)
  (data (i32.const 16) "hrunx\f5")
  (data (i32.const 32) "type\00TYPE_MARKER")
  (data (i32.const 224) "\ffsignal\00")
  (data (i32.const 240) "seen")
  (data (i32.const 896) "row\00\00\00\00\00row\00")
  (data (i32.const 912) "t\00\00\00\00tick")
  (data (i32.const 928) "PROVIDER_KEY")
  (data (i32.const 768) "SCHEMA_BYTES")
  ;; The handle of the accepted tail call, or 0.
  (global $tail_handle (mut i32) (i32.const 0))
  ;; 1 while it waits for a signal, 2 for an external call, 3 for a draw, and 4 in the run of a recurring timer.
  (global $wait_kind (mut i32) (i32.const 0))

  ;; Returns the key at which the invocation stores the marker of its module's type.
  (func $build_marker_key (result i32 i32)
    (i32.store8 (i32.const 36) (i32.and (i32.load (i32.const 1024)) (i32.const 3)))
    (i32.const 32) (i32.const 5))

  (func $load_head
    (drop (call $storage_get (i32.const 16) (i32.const 1) (i32.const 64) (i32.const 20))))

  ;; Appends an entry to the journal, emits it if the argument says so, and adds $amount to the balance.
  (func $append_entry (param $kind i32) (param $id i32) (param $detail i32) (param $amount i32)
    (i32.store (i32.const 68) (local.get $kind))
    (i32.store (i32.const 72) (local.get $id))
    (i32.store (i32.const 76) (local.get $detail))
    (i32.store (i32.const 80) (i32.add (i32.load (i32.const 80)) (local.get $amount)))
    (call $storage_put (i32.const 64) (i32.const 4) (i32.const 68) (i32.const 16))
    (if (i32.load8_u (i32.const 1033)) (then (drop (call $emit_event (i32.const 68) (i32.const 16)))))
    (i32.store (i32.const 64) (i32.add (i32.load (i32.const 64)) (i32.const 1)))
    (call $storage_put (i32.const 16) (i32.const 1) (i32.const 64) (i32.const 20)))

  ;; Sends the call of $record, or sets its timer. Returns its handle, or a negative refusal.
  (func $send_call (param $record i32) (result i32)
    (local $status i32)
    (local.set $status
      (if (result i32) (i32.eq (i32.load offset=12 (local.get $record)) (i32.const 2))
        (then (call $set_timer
          (i32.const 17) (i32.load offset=8 (local.get $record))
          (i32.add (local.get $record) (i32.const 36)) (i32.load (local.get $record))
          (i64.load32_u offset=16 (local.get $record))))
        (else (call $call
          (i32.add (local.get $record) (i32.const 20)) (i32.load offset=4 (local.get $record))
          (i32.const 17) (i32.load offset=8 (local.get $record))
          (i32.add (local.get $record) (i32.const 36)) (i32.load (local.get $record))
          (i32.eq (i32.load offset=12 (local.get $record)) (i32.const 1))
          (select (i64.add (call $get_time_ms) (i64.load32_u offset=16 (local.get $record))) (i64.const 0)
            (i32.load offset=16 (local.get $record)))))))
    (if (i32.lt_s (local.get $status) (i32.const 0))
      (then (call $append_entry (i32.const 2) (i32.load offset=36 (local.get $record)) (i32.const 0) (i32.const 0)))
      (else (call $append_entry (i32.const 1) (i32.load offset=36 (local.get $record)) (i32.const 0)
        (i32.sub (i32.const 0) (i32.load offset=40 (local.get $record))))))
    (local.get $status))

  (func $send_reply
    (if (global.get $tail_handle)
      (then
        (i32.store16 (i32.const 110) (i32.const 0x4c82))
        (call $reply_with_call (i32.const 110) (i32.const 14) (global.get $tail_handle)))
      (else
        (i32.store16 (i32.const 110) (i32.const 0x0858))
        (call $reply (i32.const 110) (i32.const 10) (i32.const 0)))))

  ;; Journals the results of the tail calls within the reply whose head ends at $reply, like `decode_tail_results` in guest.rs.
  (func $append_tail_results (param $reply i32) (param $end i32)
    (loop $next
      (if (i32.ge_u (i32.add (local.get $reply) (i32.const 8)) (local.get $end)) (then return))
      (if (i32.eq (i32.load8_u offset=14 (local.get $reply)) (i32.const 0x4f)) (then
        (call $append_entry (i32.const 3) (i32.load offset=8 (local.get $reply)) (i32.load offset=18 (local.get $reply))
          (i32.const 0))
        (local.set $reply (i32.add (local.get $reply) (i32.const 18)))
        (br $next))))
    (call $append_entry
      (select (i32.const 4) (i32.const 5) (i32.eq (i32.load8_u offset=19 (local.get $reply)) (i32.const 0x52)))
      (i32.load offset=8 (local.get $reply)) (i32.const 0) (i32.const 0)))

  ;; anonymous_updates.rs describes the argument.
  (func (export "ssc_update___http_update")
    (local $length i32)
    (local.set $length (i32.sub (call $get_argument (i32.const 1024) (i32.const 100000)) (i32.const 64)))
    (drop (call $get_service_name (i32.const 1008) (i32.const 16)))
    (if (i32.ne (i32.const 1) (call $verify_signature (i32.const 928) (i32.const 32)
        (i32.const 1008) (i32.add (local.get $length) (i32.const 16))
        (i32.add (i32.const 1024) (local.get $length)) (i32.const 64) (i32.const 0)))
      (then (return (call $reply (i32.const 0) (i32.const 0) (i32.const 1)))))
    (i32.store (i32.const 244) (i32.load (i32.const 1024)))
    (if (i32.ge_s (call $storage_get (i32.const 240) (i32.const 8) (i32.const 0) (i32.const 0)) (i32.const 0)) (then
      (call $load_head)
      (call $append_entry (i32.const 16) (i32.load (i32.const 1024)) (i32.const 0) (i32.const 0))
      (return (call $reply (i32.const 16) (i32.const 1) (i32.const 0)))))
    (call $storage_put (i32.const 240) (i32.const 8) (i32.const 0) (i32.const 0))
    (call $run))

  (func $run (export "ssc_update_run")
    (local $length i32) (local $record i32) (local $remaining i32) (local $handle i32) (local $offset i32)
    (local.set $length (call $get_argument (i32.const 1024) (i32.const 100000)))
    (call $load_head)
    (i32.store (i32.const 112) (i32.load (i32.const 1024)))
    (i32.store (i32.const 116) (i32.load (i32.const 64)))
    (call $append_entry (i32.const 0) (i32.load (i32.const 1024)) (i32.const 0) (i32.load (i32.const 1028)))
    ;; The argument overwrites one of 64 values, so that the state has several files and compactions drop data.
    (i32.store (i32.const 96) (i32.and (i32.load (i32.const 1024)) (i32.const 63)))
    (call $storage_put (i32.const 96) (i32.const 2) (i32.const 1024) (local.get $length))
    (call $storage_put (call $build_marker_key) (i32.const 37) (i32.const 1))
    (local.set $record (i32.const 1040))
    (local.set $remaining (i32.load (i32.const 1036)))
    (block $done (loop $next
      (br_if $done (i32.eqz (local.get $remaining)))
      (local.set $handle (call $send_call (local.get $record)))
      (if (i32.and (i32.ge_s (local.get $handle) (i32.const 0)) (i32.eqz (i32.load offset=12 (local.get $record))))
        (then
          (i32.store offset=256 (local.get $offset) (local.get $handle))
          (i32.store offset=512 (local.get $offset) (local.get $record))
          (local.set $offset (i32.add (local.get $offset) (i32.const 4)))))
      (if (i32.and (i32.ge_s (local.get $handle) (i32.const 0))
          (i32.eq (i32.load offset=12 (local.get $record)) (i32.const 3)))
        (then
          (global.set $tail_handle (local.get $handle))
          (i32.store (i32.const 120) (i32.load offset=36 (local.get $record)))))
      (local.set $record (i32.add (i32.add (local.get $record) (i32.const 36)) (i32.load (local.get $record))))
      (local.set $remaining (i32.sub (local.get $remaining) (i32.const 1)))
      (br $next)))
    ;; The wait is for credit to the first callee, or a sleep if there is none. It has no call record.
    (if (i32.load16_u (i32.const 1034)) (then
      (local.set $handle
        (if (result i32) (i32.load (i32.const 1036))
          (then (call $wait_for_credit (i32.const 1060) (i32.load (i32.const 1044)) (i32.load (i32.const 1040))
            (i64.load16_u (i32.const 1034))))
          (else (call $sleep (i64.load16_u (i32.const 1034))))))
      (if (i32.ge_s (local.get $handle) (i32.const 0)) (then
        (i32.store offset=256 (local.get $offset) (local.get $handle))
        (local.set $offset (i32.add (local.get $offset) (i32.const 4)))))))
    (if (i32.load8_u (i32.const 1032)) (then unreachable))
    (if (local.get $offset)
      (then (call $suspend (i32.const 256) (i32.shr_u (local.get $offset) (i32.const 2)) (i32.const 0)))
      (else (call $send_reply))))

  (func (export "ssc_resume")
    (local $offset i32) (local $record i32) (local $tag i32) (local $length i32)
    (if (i32.eq (global.get $wait_kind) (i32.const 4)) (then (return (call $finish_run))))
    (if (global.get $wait_kind) (then (return (call $resume_timed_wait))))
    ;; A drain keeps a module with another type from running during the await.
    (drop (call $storage_get (call $build_marker_key) (i32.const 38) (i32.const 1)))
    (if (i32.ne (i32.load8_u (i32.const 37)) (i32.load8_u (i32.const 38))) (then unreachable))
    (call $load_head)
    (block $done (loop $next
      (br_if $done (i32.eqz (local.tee $record (i32.load offset=512 (local.get $offset)))))
      (i32.store8 (i32.const 102400) (i32.const 255))
      (local.set $length
        (call $take_result (i32.load offset=256 (local.get $offset)) (i32.const 102400) (i32.const 1024)))
      (local.set $tag (i32.load8_u (i32.const 102400)))
      ;; A reply names the invocation that made it. Any other response is refunded.
      (call $append_entry (i32.add (i32.const 3) (local.get $tag)) (i32.load offset=36 (local.get $record))
        (select (i32.const 0) (i32.load (i32.const 102403)) (local.get $tag))
        (select (i32.load offset=40 (local.get $record)) (i32.const 0) (local.get $tag)))
      (if (i32.eqz (local.get $tag))
        (then (call $append_tail_results (i32.const 102403) (i32.add (i32.const 102400) (local.get $length)))))
      (local.set $offset (i32.add (local.get $offset) (i32.const 4)))
      (br $next)))
    (call $send_reply))

  ;; Suspends on the handle $status, or replies with the byte 0 if that is a refusal.
  (func $await_timed_wait (param $kind i32) (param $status i32)
    (global.set $wait_kind (local.get $kind))
    (i32.store (i32.const 256) (local.get $status))
    (if (i32.lt_s (local.get $status) (i32.const 0))
      (then (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
      (else (call $suspend (i32.const 256) (i32.const 1) (i32.const 0)))))

  (func $await_signal
    (call $await_timed_wait (i32.const 1) (call $wait_for_signal (i32.const 232) (i32.const 1) (i64.const 3600000))))

  (func $resume_timed_wait
    (drop (call $take_result (i32.load (i32.const 256)) (i32.const 102400) (i32.const 1024)))
    (if (i32.eq (global.get $wait_kind) (i32.const 3)) (then
      (i32.store8 (i32.const 232) (i32.sub (i32.load8_u (i32.const 232)) (i32.const 1)))
      (if (i32.load8_u (i32.const 232)) (then (return (call $await_timed_wait (i32.const 3) (call $draw_random_bytes)))))
      (return (call $reply (i32.const 102400) (i32.const 35) (i32.const 0)))))
    (if (i32.eq (global.get $wait_kind) (i32.const 2))
      (then
        (memory.copy (i32.const 192) (i32.const 102400) (i32.const 17))
        (call $storage_put (i32.const 171) (i32.const 5) (i32.const 180) (i32.const 29)))
      (else (if (i32.eqz (call $take_signal (i32.const 232) (i32.const 1))) (then (return (call $await_signal))))))
    (i32.store8 (i32.const 112) (i32.const 1))
    (call $reply (i32.const 112) (i32.const 1) (i32.const 0)))

  (func (export "ssc_update_send_signal")
    (drop (call $send_signal (i32.const 232) (call $get_argument (i32.const 232) (i32.const 1))))
    (call $reply (i32.const 0) (i32.const 0) (i32.const 0)))

  (func (export "ssc_update_wait_for_signal")
    (drop (call $get_argument (i32.const 232) (i32.const 1)))
    (call $await_signal))

  ;; The argument is a step ID and a timeout. The request is that ID and the time. The stored entry is the request, and
  ;; after the resumption also the start of the result.
  (func (export "ssc_update_call_external")
    (local $status i32)
    (drop (call $get_argument (i32.const 172) (i32.const 8)))
    (i32.store (i32.const 180) (i32.load (i32.const 172)))
    (i64.store (i32.const 184) (call $get_time_ms))
    (local.set $status
      (call $call_external (i32.const 17) (i32.const 3) (i32.const 180) (i32.const 12) (i64.load32_u (i32.const 176))))
    (if (i32.ge_s (local.get $status) (i32.const 0))
      (then (call $storage_put (i32.const 171) (i32.const 5) (i32.const 180) (i32.const 12))))
    (call $await_timed_wait (i32.const 2) (local.get $status)))

  (func (export "ssc_update_draw")
    (drop (call $get_argument (i32.const 232) (i32.const 1)))
    (call $await_timed_wait (i32.const 3) (call $draw_random_bytes)))

  (func $reply_with_entry (param $key i32) (param $key_length i32)
    (local $length i32)
    (local.set $length (call $storage_get (local.get $key) (local.get $key_length) (i32.const 1024) (i32.const 128)))
    (call $reply (i32.const 1024)
      (select (local.get $length) (i32.const 0) (i32.ge_s (local.get $length) (i32.const 0))) (i32.const 0)))

  (func (export "ssc_query_read_result")
    (drop (call $get_argument (i32.const 172) (i32.const 4)))
    (call $reply_with_entry (i32.const 171) (i32.const 5)))

  (func (export "ssc_query_count_signals")
    (drop (call $get_argument (i32.const 232) (i32.const 1)))
    (call $reply_with_entry (i32.const 224) (i32.const 9)))

  ;; Returns the key of the row $index, which it writes at $key.
  (func $build_row_key (param $key i32) (param $index i32) (result i32 i32)
    (i32.store8 offset=4 (local.get $key) (i32.shr_u (local.get $index) (i32.const 8)))
    (i32.store8 offset=5 (local.get $key) (local.get $index))
    (local.get $key) (i32.const 6))

  (func $load_row_copy
    (drop (call $storage_get (i32.const 896) (i32.const 3) (i32.const 8192) (i32.const 4096))))

  ;; A scanned entry has 15 bytes. Each 37th row is also read by its key.
  (func $compare_rows (param $is_reverse i32)
    (local $offset i32) (local $index i32) (local $value i32) (local $expected_count i32) (local $wrong_count i32)
    (local.set $offset (call $storage_scan
      (call $build_row_key (i32.const 896) (i32.const 0)) (call $build_row_key (i32.const 904) (i32.const 4096))
      (i32.const 4096) (local.get $is_reverse) (i32.const 16384) (i32.const 65536)))
    (i32.store (i32.const 112) (i32.div_u (local.get $offset) (i32.const 15)))
    (loop $next (if (local.get $offset) (then
      (local.set $offset (i32.sub (local.get $offset) (i32.const 15)))
      (local.set $wrong_count (i32.add (local.get $wrong_count) (i32.ne (i32.load8_u offset=16398 (local.get $offset))
        (i32.load8_u offset=8192 (i32.or (i32.shl (i32.load8_u offset=16396 (local.get $offset)) (i32.const 8))
          (i32.load8_u offset=16397 (local.get $offset)))))))
      (br $next))))
    (loop $next
      (local.set $value (i32.load8_u offset=8192 (local.get $index)))
      (local.set $expected_count (i32.add (local.get $expected_count) (i32.ne (local.get $value) (i32.const 0))))
      (if (i32.eqz (i32.rem_u (local.get $index) (i32.const 37))) (then
        (i32.store8 (i32.const 96) (i32.const 0))
        (drop (call $storage_get (call $build_row_key (i32.const 896) (local.get $index)) (i32.const 96) (i32.const 1)))
        (local.set $wrong_count (i32.add (local.get $wrong_count) (i32.ne (i32.load8_u (i32.const 96)) (local.get $value))))))
      (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 4096))))
    (i32.store (i32.const 116) (local.get $expected_count))
    (i32.store (i32.const 120) (local.get $wrong_count))
    (call $reply (i32.const 112) (i32.const 12) (i32.const 0)))

  (func (export "ssc_query_compare_rows")
    (call $load_row_copy)
    (call $compare_rows (i32.and (i32.wrap_i64 (call $get_time_ms)) (i32.const 1))))

  ;; The argument says whether it traps, followed by the value, the start and the end of each change.
  (func (export "ssc_update_change_rows")
    (local $length i32) (local $offset i32) (local $index i32) (local $end i32)
    (local.set $length (call $get_argument (i32.const 1024) (i32.const 1024)))
    (call $load_row_copy)
    (loop $next_change
      (local.set $index (i32.load offset=1032 (local.get $offset)))
      (local.set $end (i32.load offset=1036 (local.get $offset)))
      (memory.fill (i32.add (i32.const 8192) (local.get $index)) (i32.load offset=1028 (local.get $offset))
        (i32.sub (local.get $end) (local.get $index)))
      (if (i32.load offset=1028 (local.get $offset))
        (then (loop $next_row
          (call $storage_put (call $build_row_key (i32.const 896) (local.get $index))
            (i32.add (i32.const 1028) (local.get $offset)) (i32.const 1))
          (br_if $next_row (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (local.get $end)))))
        (else (call $storage_delete_range
          (call $build_row_key (i32.const 896) (local.get $index)) (call $build_row_key (i32.const 904) (local.get $end)))))
      (local.set $offset (i32.add (local.get $offset) (i32.const 12)))
      (br_if $next_change (i32.lt_u (i32.add (local.get $offset) (i32.const 4)) (local.get $length))))
    (call $storage_put (i32.const 896) (i32.const 3) (i32.const 8192) (i32.const 4096))
    (if (i32.load (i32.const 1024)) (then unreachable))
    (call $compare_rows (i32.and (local.get $end) (i32.const 1))))

  (func (export "ssc_update_purge_events")
    (drop (call $get_argument (i32.const 96) (i32.const 4)))
    (call $load_head)
    (if (i32.gt_u (i32.load (i32.const 64)) (i32.load (i32.const 96)))
      (then (i32.store (i32.const 112) (i32.sub (i32.load (i32.const 64)) (i32.load (i32.const 96))))))
    (call $purge_events (i64.load32_u (i32.const 112)))
    (call $reply (i32.const 112) (i32.const 4) (i32.const 0)))

  ;; Reads the argument, which starts with the ID of a timer, and returns the key and name of that timer.
  (func $build_timer_key (result i32 i32)
    (drop (call $get_argument (i32.const 1024) (i32.const 20)))
    (i32.store (i32.const 913) (i32.load (i32.const 1024)))
    (i32.const 912) (i32.const 5))

  ;; The argument is the ID, the number of runs, the duration of their sleep, the interval and the number of retries.
  (func $set_recurring_timer (param $delay_ms i64) (result i32)
    (call $build_timer_key)
    (i64.store (i32.const 256) (i64.const 1))
    (i64.store (i32.const 264) (i64.load32_u (i32.const 1036)))
    (i64.store (i32.const 272) (i64.load32_u (i32.const 1040)))
    (i64.store (i32.const 280) (i64.const 10))
    (i64.store (i32.const 288) (i64.const 40))
    (call $set_scheduled_timer (i32.const 917) (i32.const 4) (i32.const 1024) (i32.const 20) (i32.const 256) (i32.const 40)
      (local.get $delay_ms)))

  ;; `check_timer_runs` describes the stored entry. The reply is 0, or 1 after a refusal.
  (func (export "ssc_update_start_timer")
    (call $build_timer_key) drop drop
    (if (i32.eqz (call $set_recurring_timer (i64.load32_u (i32.const 1036))))
      (then
        (i64.store32 (i32.const 16392) (call $get_block_time_ms))
        (call $storage_put (i32.const 912) (i32.const 5) (i32.const 16384) (i32.const 12)))
      (else (i32.store (i32.const 112) (i32.const 1))))
    (call $reply (i32.const 112) (i32.const 4) (i32.const 0)))

  ;; Returns whether the timer has started, and its last run has not.
  (func $is_timer_pending (result i32)
    (i32.lt_u (i32.sub (call $storage_get (call $build_timer_key) (i32.const 16384) (i32.const 1024)) (i32.const 12))
      (i32.shl (i32.load (i32.const 1028)) (i32.const 2))))

  ;; The same schedule keeps its due time, so the delay of a day must have no effect.
  (func (export "ssc_update_ensure_timer")
    (if (call $is_timer_pending) (then (drop (call $set_recurring_timer (i64.const 86400000)))))
    (call $reply (i32.const 0) (i32.const 0) (i32.const 0)))

  (func (export "ssc_update_restart_timer")
    (if (call $is_timer_pending) (then
      (drop (call $cancel_timer (call $build_timer_key)))
      (if (call $set_recurring_timer (i64.load32_u (i32.const 1036))) (then unreachable))))
    (call $reply (i32.const 0) (i32.const 0) (i32.const 0)))

  (func (export "ssc_update_tick")
    (local $length i32) (local $time i32)
    (local.set $time (i32.wrap_i64 (call $get_block_time_ms)))
    (if (i32.eqz (i32.shr_u (i32.mul (local.get $time) (i32.const 0x9e3779b1)) (i32.const 30))) (then unreachable))
    (local.set $length (call $storage_get (call $build_timer_key) (i32.const 16384) (i32.const 1024)))
    (i32.store (i32.const 16384) (i32.add (i32.load (i32.const 16384)) (i32.const 1)))
    (if (i32.gt_u (i32.load (i32.const 16384)) (i32.load (i32.const 16388)))
      (then (i32.store (i32.const 16388) (i32.load (i32.const 16384)))))
    (i32.store offset=16384 (local.get $length)
      (select (local.get $time) (i32.const 0) (i64.eq (call $get_time_ms) (call $get_block_time_ms))))
    (call $storage_put (i32.const 912) (i32.const 5) (i32.const 16384) (i32.add (local.get $length) (i32.const 4)))
    (if (i32.eq (local.get $length) (i32.add (i32.const 8) (i32.shl (i32.load (i32.const 1028)) (i32.const 2))))
      (then (drop (call $cancel_timer (i32.const 912) (i32.const 5)))))
    (i32.store (i32.const 256) (call $sleep (i64.load32_u (i32.const 1032))))
    (if (i32.lt_s (i32.load (i32.const 256)) (i32.const 0))
      (then (call $finish_run))
      (else (call $await_timed_wait (i32.const 4) (i32.load (i32.const 256))))))

  (func $finish_run
    (local $length i32)
    (local.set $length (call $storage_get (i32.const 912) (i32.const 5) (i32.const 16384) (i32.const 1024)))
    (i32.store (i32.const 16384) (i32.sub (i32.load (i32.const 16384)) (i32.const 1)))
    (call $storage_put (i32.const 912) (i32.const 5) (i32.const 16384) (local.get $length))
    (call $reply (i32.const 0) (i32.const 0) (i32.const 0)))

  (func (export "ssc_query_read_runs")
    (call $reply_with_entry (call $build_timer_key)))

  (func $is_device_revoked (result i32)
    (if (i32.lt_s (call $get_device (i32.const 128) (i32.const 32)) (i32.const 0)) (then (return (i32.const 0))))
    (i32.ge_s (call $storage_get (i32.const 128) (i32.const 32) (i32.const 0) (i32.const 0)) (i32.const 0)))

  (func (export "ssc_authorize")
    (call $reply (i32.const 21) (i32.eqz (call $is_device_revoked)) (i32.const 0)))

  (func (export "ssc_update_revoke")
    (call $storage_put (i32.const 128) (call $get_argument (i32.const 128) (i32.const 32)) (i32.const 0) (i32.const 0))
    (call $reply (i32.const 0) (i32.const 0) (i32.const 0)))

  ;; The argument has four bytes: "p", the session, the payment and the amount. A payment with an odd index sleeps.
  ;; After its head, the reply has a byte each for its run count, whether its signer is revoked and its amount, and from byte 4 on the time.
  (func (export "ssc_update_pay")
    (drop (call $get_argument (i32.const 96) (i32.const 4)))
    (drop (call $storage_get (i32.const 96) (i32.const 3) (i32.const 112) (i32.const 1)))
    (i32.store8 (i32.const 112) (i32.add (i32.load8_u (i32.const 112)) (i32.const 1)))
    (call $storage_put (i32.const 96) (i32.const 3) (i32.const 112) (i32.const 1))
    (i32.store8 (i32.const 113) (call $is_device_revoked))
    (i32.store8 (i32.const 114) (i32.load8_u (i32.const 99)))
    (i64.store32 (i32.const 116) (call $get_time_ms))
    (if (i32.and (i32.load8_u (i32.const 98)) (i32.const 1)) (then
      (i32.store (i32.const 256) (call $sleep (i64.const 500)))
      (if (i32.ge_s (i32.load (i32.const 256)) (i32.const 0))
        (then (return (call $suspend (i32.const 256) (i32.const 1) (i32.const 0)))))))
    (call $send_reply))

  (func (export "ssc_query_authorize_subscription")
    (call $reply (i32.const 21) (i32.const 1) (i32.const 0)))

  (func (export "ssc_query___schema")
    (call $reply (i32.const 768) (i32.const SCHEMA_LENGTH) (i32.const 0)))

  (func (export "ssc_query_read")
    (call $load_head)
    (call $reply (i32.const 64) (i32.const 20) (i32.const 0)))

  (func (export "ssc_query_time")
    (i64.store (i32.const 112) (call $get_time_ms))
    (call $reply (i32.const 112) (i32.const 8) (i32.const 0)))

  (func (export "ssc_query_list")
    (local $offset i32)
    (block $done (loop $next
      (i32.store (i32.const 96) (i32.shr_u (local.get $offset) (i32.const 4)))
      (br_if $done (i32.lt_s
        (call $storage_get (i32.const 96) (i32.const 4) (i32.add (i32.const 1024) (local.get $offset)) (i32.const 16))
        (i32.const 0)))
      (local.set $offset (i32.add (local.get $offset) (i32.const 16)))
      (br $next)))
    (call $reply (i32.const 1024) (local.get $offset) (i32.const 0))))
