# Prometheus alerting rules. docs/operations/alerts.md says what to do about each.
groups:
  - name: mergemesh
    rules:
      # Nodes are compared only within their fleet. Those of earlier releases export none.
      - record: fleet:mergemesh_served_digest
        expr: |
          mergemesh_served_digest * on (job, instance) group_left (fleet) mergemesh_fleet_info
          or on (job, instance) mergemesh_served_digest
      - record: fleet:mergemesh_settled_root
        expr: |
          mergemesh_settled_root * on (job, instance) group_left (fleet) mergemesh_fleet_info
          or on (job, instance) mergemesh_settled_root
      - record: fleet:mergemesh_channel_missing_payloads
        expr: |
          mergemesh_channel_missing_payloads * on (job, instance) group_left (fleet) mergemesh_fleet_info
          or on (job, instance) mergemesh_channel_missing_payloads
      # `increase` misses what a process has counted before its first scrape.
      - alert: MergemeshDivergence
        expr: |
          increase(mergemesh_divergence_alarms_total[15m]) > 0
          or (mergemesh_divergence_alarms_total > 0 and mergemesh_first_scrape_age_seconds < 15 * 60)
        labels: {severity: critical}
        annotations:
          summary: A peer reported another model hash for the same set digest.
      - alert: MergemeshPoolWithdrawn
        expr: mergemesh_withdrawn_pools > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node stopped serving a pool, because two peers contradict its model.
      - alert: MergemeshWritesFailing
        expr: increase(mergemesh_writes_total{outcome=~"refused|outcome_unknown|disk_full"}[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: This node cannot make writes durable on 3 nodes.
      # A node's restart resets its age, but not that of the other replicas.
      - alert: MergemeshWritesInOneRegion
        expr: mergemesh_single_region_age_seconds > 180
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: This node has writes that no other region is known to hold.
      - alert: MergemeshMaxLagExceeded
        expr: mergemesh_max_lag_exceeded > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This node is not ready, because it lags behind its peers by more than --max-lag.
      - alert: MergemeshPublishLag
        expr: mergemesh_publish_lag_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A stored write has not been served for over 60 seconds.
      # Busy nodes may serve different digests at every scrape, so that alone is no fault. The first
      # clause finds a node whose version stands still; the second finds a partition whose sides both
      # take writes. `for` exceeds the 3 minutes after which the settled records' cutoff advances.
      - alert: MergemeshFleetDisagrees
        expr: |
          (
            max by (fleet, pool) (fleet:mergemesh_served_digest) != min by (fleet, pool) (fleet:mergemesh_served_digest)
            and min by (fleet, pool) (changes(fleet:mergemesh_served_digest[3m]) and fleet:mergemesh_served_digest) == 0
          )
          or max by (fleet) (fleet:mergemesh_settled_root) != min by (fleet) (fleet:mergemesh_settled_root)
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: Nodes disagree on writes that are several minutes old.
      # The refused node dials a few members at a time, so one node's value may return to 0.
      - alert: MergemeshOutdatedPeer
        expr: max by (job) (max_over_time(mergemesh_outdated_peers[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The fleet refuses a node for its outdated release. `status --fleet` names it.
      - alert: MergemeshForeignFleet
        expr: max by (job) (mergemesh_foreign_fleets) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Nodes refuse another fleet that has their cluster key.
      - alert: MergemeshPayloadUnavailable
        expr: count by (pool, payload_hash) (mergemesh_unavailable_payload) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No reachable node supplies this payload, so nodes publish without it.
      - alert: MergemeshChannelRetracted
        expr: max by (pool, channel) (mergemesh_channel_retractions) > 0
        labels: {severity: critical}
        annotations:
          summary: This channel serves a contribution that was retracted after its promotion.
      - alert: MergemeshBaseRetracted
        expr: max by (pool) (mergemesh_base_retracted) > 0
        labels: {severity: critical}
        annotations:
          summary: A retracted contribution is folded into this pool's base.
      - alert: MergemeshChannelRollbackLost
        expr: min by (fleet, pool, channel) (fleet:mergemesh_channel_missing_payloads) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: No node has every payload of this channel's version, so a rollback to it may fail.
      - alert: MergemeshPoolStopped
        expr: mergemesh_pool_stopped > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node cannot publish the pool. `status --fleet` gives the cause.
      - alert: MergemeshMembersDown
        expr: mergemesh_down_members > 0.1 * (mergemesh_members + mergemesh_down_members)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This node considers over 10% of the fleet down, as in a partition.
      - alert: MergemeshRemovedWhileServing
        expr: |
          increase(mergemesh_removal_alarms_total[15m]) > 0
          or (mergemesh_removal_alarms_total > 0 unless mergemesh_removal_alarms_total offset 15m)
        labels: {severity: critical}
        annotations:
          summary: This node was removed while it was only cut off, so waits did not cover it. It has rejoined.
      - alert: MergemeshNotReady
        expr: mergemesh_ready == 0 or up{job="mergemesh"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: This node is down, has not caught up, or cannot store records or models.
      - alert: MergemeshDiskLow
        expr: mergemesh_disk_available_bytes < 0.15 * mergemesh_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Under 15% of the data directory's disk is free.
      - alert: MergemeshRetractedLinkKept
        expr: increase(mergemesh_link_alarms_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A retracted payload is still stored, because its successor cannot be rebased.
      - alert: MergemeshCorruptFiles
        expr: |
          increase(mergemesh_corrupt_files_total[1h]) > 0
          or (mergemesh_corrupt_files_total > 0 and mergemesh_first_scrape_age_seconds < 60 * 60)
        labels: {severity: warning}
        annotations:
          summary: A stored file failed verification.
      - alert: MergemeshCertificateExpiring
        expr: mergemesh_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 60 * 60
        labels: {severity: warning}
        annotations:
          summary: This node's HTTPS certificate expires within 14 days. Replace it and send SIGHUP.
      - alert: MergemeshReloadFailed
        expr: mergemesh_reload_failed > 0
        labels: {severity: warning}
        annotations:
          summary: This node refused its key or certificate files, and may not restart with them. Its log has the cause.
      - alert: MergemeshRotationStalled
        expr: max by (fingerprint) (mergemesh_cluster_key_in_use) > min by (fingerprint) (mergemesh_cluster_key_in_use)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Nodes of one fleet use different cluster keys, so alerts compare them separately. Finish the rotation.
