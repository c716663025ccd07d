# threads-1, threads-2, threads-3: The optimized code of a valid module stops its group

**Found by** a model, as the tester "threads".

- **Symptom:** once a module was hot, a recursion within the stack limit ended every replica (threads-1), an update of 30 ms took minutes
  (threads-2), or the compilation took 1.6 GiB on all replicas at once (threads-3). The first two returned after a restart, from the code cache.
- **Cause:** three estimates stood in for bounds on Cranelift's register allocator: of its frames, of its moves between labels, and of its memory.
- **Fix:** a replica runs only the single-pass compiler, whose frames hold just the locals and operands that the stack counter charges, and
  whose code is linear in the compile cost that validation limits. The tiers, their profile, the bridge between them and the compile lane are
  deleted; see [compilers](../compilers.md#one-compiler). The key of a cached file covers the executable, so no code of version 4 is read.
- **The same mistake elsewhere:** a module that Winch refused was compiled with Cranelift within a block. Each of its transactions now fails, so
  its deployment is refused. The compilation maps no memory, so its failure is not local. If Winch refused a module on only some processors, the
  minority would halt as diverged. No such module is known.
- **Tests:** the three shapes in `crates/ssc-runtime/tests/runtime/compiler_bounds.rs`. With Cranelift in place of Winch all three fail: the stack
  is exhausted, and the code has 2 MB and 16 MB, where the load cost allows 0.36 and 0.76 MB. `module_that_winch_refuses_gets_no_other_compiler`.
