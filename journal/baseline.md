# The baseline

Commit `efd9eadc7d12cc6c64fc43dd3b42457eea29f81f`, tagged `baseline`, is the first that runs the main job end to end
with its documentation. Later versions are measured against it.

Three runs of `ssc bench workloads/beryl_peak.toml --duration-scale 0.13` on a virtual machine with 32 cores of an AMD
EPYC and one virtual disk. The first run lost CPU time to other tenants of the host.

| Options | Deployment | Refused | `set_profile` p99, ms | `transfer` p99, ms | Violations, unanswered |
|---|---|---|---|---|---|
| `--groups 6` | 0.5 to 0.6 s | objective met | 63, 54, 34 | 183, 163, 101 | 0, 0 |
| `--groups 20` | 1.5 to 1.9 s | 0 in these two classes | 652, 933, 405 | 1,758, 2,320, 947 | 0, 0 |
| `--groups 60 --rate-scale 0.1` | 4.5 to 5.9 s | 1, 0, 0 of 891 transfers | 1,869, 1,191, 1,119 | 5,530, 3,308, 2,597 | 0, 0 |
