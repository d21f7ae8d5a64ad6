# Switches that are off by default

Most name the entry that measured them. These have no measurement, only a reason.

| Switch | Gain | Why it is off | When to set it |
|---|---|---|---|
| `--allow-unwiped-keys` | Runs a binary that was built without `runtimesecret` | Erased keys [stay in memory](key-wiping.md) after their receipt | Tests and trials |
| `--allow-swap` | Runs on a host that may swap the process | Erased keys may stay on the swap device | Tests and trials |
| `--allow-volatile-seal-dir` | Accepts a seal store on tmpfs | A reboot of a majority of the key nodes loses all data | A disposable cluster |
| `--behind-tls-proxy` | The gateway does no TLS | User data crosses a network in clear | A proxy terminates TLS, and the network behind it is trusted |
| `--records-only`, `--blobs-only` | Large objects neither fill nor slow the disks of partitions | Each kind needs three nodes | A large cluster, with few fast disks |
