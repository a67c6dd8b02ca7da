# Deployment: one command for hosts, one chart for Kubernetes

## The problem

Three machines took 40 manual steps, and then served no encoder or browser until more files were edited. Nodes are meant to be replaced every hour, but there was no image.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who copies files to the hosts? | The operator, with `scp` or their own tool. `tracksplit configure` only writes one directory for each host | A command that runs `ssh` would need an inventory, retries and `sudo` rules, which every operator already has in another tool |
| What does a host get? | Only the credentials of its own roles | One archive for all would put the keys that issue tokens on every edge |
| Which protocols are on? | RTMPS, SRT, WHIP and HTTPS | With all of them off, a correct installation served nobody |
| How do clients reach a pod? | Each ingest and edge has a Service and a name of its own, and `--public-host` separates that name from the one for nodes | One load balancer breaks redirects and hedges, which name a particular node |
| What does `helm upgrade` restart? | Nothing | The order of a rolling restart spans roles, which a StatefulSet's own order cannot express |

No alternative in the last column was built; those are arguments, not measurements.

## What was tested

- `tests/install/hosts_test.sh` runs the configured hosts in network namespaces, up to a first picture.
- `tests/install/image_test.sh` builds the image, installs the chart on a real API server under the restricted Pod Security level, and runs each pod's command from the image's files.
- A model that had not written the code followed the manual in three namespaces. All five steps worked at the first attempt, and the first picture came 4 s after the encoder's start.
  It found that the manual lacked the dashboard's address, and that `recording clip` ignores `operator.env`.

No kubelet and no systemd has run any of it, because the test machine has neither. So volumes, probes and the drain are tested only as the chart test imitates them, and the autoscalers only as far as the API server validates them.
