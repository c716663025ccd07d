# The promise check of version 4

Model-reviewed: a model that wrote none of the system listed the promises of the main job and of the cluster operations, extended the
[audit](audit.md), and used the operations as their runbooks describe.

RUNS
