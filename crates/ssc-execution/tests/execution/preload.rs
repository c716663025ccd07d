//! An uploaded module is loaded by a background job, or by its deployment if that comes first.

use crate::harness::*;

type Step<'a> = Box<dyn FnOnce(&mut Cluster) + 'a>;

#[test]
fn deployment_works_before_and_after_the_preload_job() {
    for runs_job_first in [true, false] {
        let mut cluster = Cluster::new(1, build_limits());
        let module = cluster.upload_module(TEST_SERVICE);
        let executor = &mut cluster.groups[0].replica.executor;
        let job = executor.poll_compile_job().unwrap();
        assert!(executor.is_preloading() && executor.poll_compile_job().is_none());
        let mut steps: [Step; 2] = [
            Box::new(|cluster| cluster.groups[0].replica.executor.handle_compile_result(job.run())),
            Box::new(|cluster| {
                let id = cluster.submit_deploy("dev/service", module, ());
                cluster.wait_for_reply::<()>(id);
            }),
        ];
        steps.rotate_left((!runs_job_first).into());
        steps.into_iter().for_each(|step| step(&mut cluster));
        assert!(!cluster.groups[0].replica.executor.is_preloading());
        assert_eq!(cluster.call_query::<u64>("dev/service", "get_line_count", ()), 1);
    }
}
