# A track without any processor was said to miss its deadline

**Found by** `operations.dashboard_cluster`, which failed once under AddressSanitizer on an overloaded machine.

**Cause.** A track keeps its first fallback reason until a unit is processed. If it had missed a deadline just before its pool was lost, the units, the dashboard and `channel inspect` went on naming the deadline.

**Fix.** That reason becomes `no_processor` once no processor is up.

**Test.** The lease script `pool_lost_during_fallback`, which was seen to fail.
