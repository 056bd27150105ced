# Run with `promtool test rules`. Each rule has series that must raise it, and series that must not.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: one divergence alarm fires for 15 minutes
    interval: 1m
    input_series:
      - {series: 'mergemesh_divergence_alarms_total{instance="a"}', values: 0x4 1x30}
      - {series: 'mergemesh_divergence_alarms_total{instance="b"}', values: 3x35}
    alert_rule_test:
      - {eval_time: 4m, alertname: MergemeshDivergence, exp_alerts: []}
      - eval_time: 5m
        alertname: MergemeshDivergence
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: A peer reported another model hash for the same set digest.
      - {eval_time: 25m, alertname: MergemeshDivergence, exp_alerts: []}
  - name: a pool that stays withdrawn fires, and a quick rebuild does not
    interval: 1m
    input_series:
      - {series: 'mergemesh_withdrawn_pools{instance="a"}', values: 0 1x5}
      - {series: 'mergemesh_withdrawn_pools{instance="b"}', values: 0 1 0x4}
    alert_rule_test:
      - {eval_time: 1m30s, alertname: MergemeshPoolWithdrawn, exp_alerts: []}
      - eval_time: 2m
        alertname: MergemeshPoolWithdrawn
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: This node stopped serving a pool, because two peers contradict its model.
  - name: a write that stays in one region fires, and new writes or a short partition do not
    interval: 1m
    input_series:
      - {series: 'mergemesh_single_region_age_seconds{instance="a"}', values: 0+60x8}
      - {series: 'mergemesh_single_region_age_seconds{instance="b"}', values: 9x8}
      - {series: 'mergemesh_single_region_age_seconds{instance="c"}', values: 0+60x4 0x4}
    alert_rule_test:
      - {eval_time: 5m, alertname: MergemeshWritesInOneRegion, exp_alerts: []}
      - eval_time: 6m
        alertname: MergemeshWritesInOneRegion
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: This node has writes that no other region is known to hold.
  - name: writes that keep failing fire, and one failure or invalid requests do not
    interval: 1m
    input_series:
      - {series: 'mergemesh_writes_total{instance="a", outcome="disk_full"}', values: 0+1x20}
      - {series: 'mergemesh_writes_total{instance="b", outcome="rejected"}', values: 0+1x20}
      - {series: 'mergemesh_writes_total{instance="c", outcome="refused"}', values: 0 1x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: MergemeshWritesFailing, exp_alerts: []}
      - eval_time: 6m
        alertname: MergemeshWritesFailing
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, outcome: disk_full}
            exp_annotations:
              summary: This node cannot make writes durable on 3 nodes.
  - name: a node that stays behind its peers fires, and one that catches up does not
    interval: 1m
    input_series:
      - {series: 'mergemesh_max_lag_exceeded{instance="a"}', values: 0 1x5}
      - {series: 'mergemesh_max_lag_exceeded{instance="b"}', values: 0 1 0x4}
    alert_rule_test:
      - {eval_time: 2m, alertname: MergemeshMaxLagExceeded, exp_alerts: []}
      - eval_time: 3m
        alertname: MergemeshMaxLagExceeded
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: This node is not ready, because it lags behind its peers by more than --max-lag.
  - name: a lasting publish lag fires, and one below 60 seconds does not
    interval: 1m
    input_series:
      - {series: 'mergemesh_publish_lag_seconds{instance="a", pool="chat"}', values: 0+61x10}
      - {series: 'mergemesh_publish_lag_seconds{instance="b", pool="chat"}', values: 59x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: MergemeshPublishLag, exp_alerts: []}
      - eval_time: 3m
        alertname: MergemeshPublishLag
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, pool: chat}
            exp_annotations:
              summary: A stored write has not been served for over 60 seconds.
  - name: idle nodes with different versions fire
    interval: 1m
    input_series:
      - {series: 'mergemesh_served_digest{instance="a", pool="chat"}', values: 1x20}
      - {series: 'mergemesh_served_digest{instance="b", pool="chat"}', values: 2x20}
    alert_rule_test:
      - {eval_time: 3m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - eval_time: 4m
        alertname: MergemeshFleetDisagrees
        exp_alerts:
          - exp_labels: {severity: critical, pool: chat}
            exp_annotations:
              summary: Nodes disagree on writes that are several minutes old.
  - name: a node that keeps its version while writes flow fires
    interval: 1m
    input_series:
      - {series: 'mergemesh_served_digest{instance="a", pool="chat"}', values: 1+1x20}
      - {series: 'mergemesh_served_digest{instance="b", pool="chat"}', values: 1x20}
      - {series: 'mergemesh_records{instance="a"}', values: 0+50x20}
      - {series: 'mergemesh_records{instance="b"}', values: 0+50x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - eval_time: 5m
        alertname: MergemeshFleetDisagrees
        exp_alerts:
          - exp_labels: {severity: critical, pool: chat}
            exp_annotations:
              summary: Nodes disagree on writes that are several minutes old.
  - name: a partition whose sides take writes at equal rates fires until it heals
    interval: 1m
    input_series:
      - {series: 'mergemesh_served_digest{instance="a", pool="chat"}', values: 100+1x20}
      - {series: 'mergemesh_served_digest{instance="b", pool="chat"}', values: 200+1x20}
      - {series: 'mergemesh_records{instance="a"}', values: 0+50x20}
      - {series: 'mergemesh_records{instance="b"}', values: 0+50x20}
      - {series: 'mergemesh_settled_root{instance="a"}', values: 1 1 1 2 2 2 3 3 3 4 4 4 5 5 5}
      - {series: 'mergemesh_settled_root{instance="b"}', values: 1 1 1 7 7 7 8 8 8 9 9 9 5 5 5}
    alert_rule_test:
      - {eval_time: 6m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - eval_time: 7m
        alertname: MergemeshFleetDisagrees
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Nodes disagree on writes that are several minutes old.
      - {eval_time: 12m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
  - name: a busy fleet whose digests differ at every scrape does not fire
    interval: 1m
    input_series:
      # Node b is scraped later, so it reaches each cutoff one sample earlier.
      - {series: 'mergemesh_served_digest{instance="a", pool="chat"}', values: 100+1x20}
      - {series: 'mergemesh_served_digest{instance="b", pool="chat"}', values: 200+1x20}
      - {series: 'mergemesh_settled_root{instance="a"}', values: 1 1 1 2 2 2 3 3 3 4 4 4 5 5 5}
      - {series: 'mergemesh_settled_root{instance="b"}', values: 1 1 2 2 2 3 3 3 4 4 4 5 5 5 6}
    alert_rule_test:
      - {eval_time: 5m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - {eval_time: 8m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - {eval_time: 11m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - {eval_time: 14m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
  - name: a node that serves each write a minute later does not fire
    interval: 1m
    input_series:
      - {series: 'mergemesh_served_digest{instance="a", pool="chat"}', values: 1x4 2x3 3x3 4x3}
      - {series: 'mergemesh_served_digest{instance="b", pool="chat"}', values: 1x5 2x3 3x3 4x3}
    alert_rule_test:
      - {eval_time: 5m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - {eval_time: 9m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - {eval_time: 13m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
  - name: an unavailable payload fires once for the fleet, until it returns
    interval: 1m
    input_series:
      - {series: 'mergemesh_unavailable_payload{instance="a", pool="chat", payload_hash="ab"}', values: 1x4 stale}
      - {series: 'mergemesh_unavailable_payload{instance="b", pool="chat", payload_hash="ab"}', values: 1x4 stale}
    alert_rule_test:
      - {eval_time: 30s, alertname: MergemeshPayloadUnavailable, exp_alerts: []}
      - eval_time: 1m
        alertname: MergemeshPayloadUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, pool: chat, payload_hash: ab}
            exp_annotations:
              summary: No reachable node supplies this payload, so nodes publish without it.
      - {eval_time: 5m, alertname: MergemeshPayloadUnavailable, exp_alerts: []}
  - name: a stopped pool fires
    interval: 1m
    input_series:
      - {series: 'mergemesh_pool_stopped{instance="a", pool="chat"}', values: 0 1x5}
      - {series: 'mergemesh_pool_stopped{instance="b", pool="chat"}', values: 0x6}
    alert_rule_test:
      - {eval_time: 1m, alertname: MergemeshPoolStopped, exp_alerts: []}
      - eval_time: 2m
        alertname: MergemeshPoolStopped
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, pool: chat}
            exp_annotations:
              summary: This node cannot publish the pool. `status --fleet` gives the cause.
  - name: the loss of over a tenth of the members fires
    interval: 1m
    input_series:
      - {series: 'mergemesh_members{instance="a"}', values: 100 89x10}
      - {series: 'mergemesh_members{instance="b"}', values: 100 91x10}
      - {series: 'mergemesh_members{instance="after-removal"}', values: 100 40x10}
      - {series: 'mergemesh_down_members{instance="a"}', values: 0 11x10}
      - {series: 'mergemesh_down_members{instance="b"}', values: 0 9x10}
      - {series: 'mergemesh_down_members{instance="after-removal"}', values: 0 60x3 0x6}
    alert_rule_test:
      - {eval_time: 5m, alertname: MergemeshMembersDown, exp_alerts: []}
      - eval_time: 6m
        alertname: MergemeshMembersDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: This node considers over 10% of the fleet down, as in a partition.
  - name: a removal of a running node fires, also if the node was not scraped before it rejoined
    interval: 1m
    input_series:
      - {series: 'mergemesh_removal_alarms_total{instance="a"}', values: 0x19 1x30}
      - {series: 'mergemesh_removal_alarms_total{instance="b"}', values: _x20 1x30}
      - {series: 'mergemesh_removal_alarms_total{instance="c"}', values: 0x50}
    alert_rule_test:
      - eval_time: 21m
        alertname: MergemeshRemovedWhileServing
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: &removed_while_serving
              summary: This node was removed while it was only cut off, so waits did not cover it. It has rejoined.
          - exp_labels: {severity: critical, instance: b}
            exp_annotations: *removed_while_serving
      - {eval_time: 40m, alertname: MergemeshRemovedWhileServing, exp_alerts: []}
  - name: an unready or unreachable node fires, and a restart does not
    interval: 1m
    input_series:
      - {series: 'mergemesh_ready{instance="a"}', values: 0x15}
      - {series: 'mergemesh_ready{instance="b"}', values: 0x3 1x12}
      - {series: 'up{instance="c", job="mergemesh"}', values: 0x15}
      - {series: 'up{instance="d", job="other"}', values: 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: MergemeshNotReady, exp_alerts: []}
      - eval_time: 10m
        alertname: MergemeshNotReady
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: This node is down, has not caught up, or cannot store records or models.
          - exp_labels: {severity: warning, instance: c, job: mergemesh}
            exp_annotations:
              summary: This node is down, has not caught up, or cannot store records or models.
  - name: under 15% of free space fires
    interval: 1m
    input_series:
      - {series: 'mergemesh_disk_available_bytes{instance="a"}', values: 14x10}
      - {series: 'mergemesh_disk_size_bytes{instance="a"}', values: 100x10}
      - {series: 'mergemesh_disk_available_bytes{instance="b"}', values: 16x10}
      - {series: 'mergemesh_disk_size_bytes{instance="b"}', values: 100x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: MergemeshDiskLow, exp_alerts: []}
      - eval_time: 5m
        alertname: MergemeshDiskLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Under 15% of the data directory's disk is free.
  - name: a kept retracted link fires until its alarms end
    interval: 1m
    input_series:
      - {series: 'mergemesh_link_alarms_total{instance="a"}', values: 0x4 1x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: MergemeshRetractedLinkKept, exp_alerts: []}
      - eval_time: 5m
        alertname: MergemeshRetractedLinkKept
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: A retracted payload is still stored, because its successor cannot be rebased.
      - {eval_time: 20m, alertname: MergemeshRetractedLinkKept, exp_alerts: []}
  - name: one corrupt file fires for an hour
    interval: 1m
    input_series:
      - {series: 'mergemesh_corrupt_files_total{instance="a"}', values: 0x4 1x70}
      - {series: 'mergemesh_corrupt_files_total{instance="b"}', values: 2x75}
    alert_rule_test:
      - {eval_time: 4m, alertname: MergemeshCorruptFiles, exp_alerts: []}
      - eval_time: 5m
        alertname: MergemeshCorruptFiles
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: A stored file failed verification.
      - {eval_time: 70m, alertname: MergemeshCorruptFiles, exp_alerts: []}
  - name: counts from before a first scrape fire, although the previous process had the same ones
    interval: 1m
    input_series:
      - {series: 'mergemesh_corrupt_files_total{instance="a"}', values: 1x75}
      - {series: 'mergemesh_divergence_alarms_total{instance="a"}', values: 1x75}
      - {series: 'mergemesh_first_scrape_age_seconds{instance="a"}', values: 9000+60x4 0+60x70}
      - {series: 'mergemesh_corrupt_files_total{instance="b"}', values: 0x75}
      - {series: 'mergemesh_divergence_alarms_total{instance="b"}', values: 0x75}
      - {series: 'mergemesh_first_scrape_age_seconds{instance="b"}', values: 0+60x75}
    alert_rule_test:
      - {eval_time: 4m, alertname: MergemeshCorruptFiles, exp_alerts: []}
      - {eval_time: 4m, alertname: MergemeshDivergence, exp_alerts: []}
      - eval_time: 5m
        alertname: MergemeshCorruptFiles
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: A stored file failed verification.
      - eval_time: 5m
        alertname: MergemeshDivergence
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: A peer reported another model hash for the same set digest.
      - {eval_time: 25m, alertname: MergemeshDivergence, exp_alerts: []}
      - {eval_time: 70m, alertname: MergemeshCorruptFiles, exp_alerts: []}
  - name: a channel's rollback is lost only once every node lacks a payload
    interval: 1m
    input_series:
      - {series: 'mergemesh_channel_missing_payloads{instance="a",pool="chat",channel="production"}', values: 1x40}
      - {series: 'mergemesh_channel_missing_payloads{instance="b",pool="chat",channel="production"}', values: 0x20 2x19}
    alert_rule_test:
      - {eval_time: 25m, alertname: MergemeshChannelRollbackLost, exp_alerts: []}
      - eval_time: 35m
        alertname: MergemeshChannelRollbackLost
        exp_alerts:
          - exp_labels: {severity: critical, pool: chat, channel: production}
            exp_annotations:
              summary: No node has every payload of this channel's version, so a rollback to it may fail.
  - name: a retraction in a base fires once for the fleet
    interval: 1m
    input_series:
      - {series: 'mergemesh_base_retracted{instance="a",pool="chat"}', values: _ _ 1x3}
      - {series: 'mergemesh_base_retracted{instance="b",pool="chat"}', values: _ _ 1x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: MergemeshBaseRetracted, exp_alerts: []}
      - eval_time: 2m
        alertname: MergemeshBaseRetracted
        exp_alerts:
          - exp_labels: {severity: critical, pool: chat}
            exp_annotations:
              summary: A retracted contribution is folded into this pool's base.

  - name: a retraction in a channel fires once for the fleet, until the channel moves
    interval: 1m
    input_series:
      - {series: 'mergemesh_channel_retractions{instance="a",pool="chat",channel="production"}', values: _ _ 1x3 stale}
      - {series: 'mergemesh_channel_retractions{instance="b",pool="chat",channel="production"}', values: _ _ 1x3 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: MergemeshChannelRetracted, exp_alerts: []}
      - eval_time: 2m
        alertname: MergemeshChannelRetracted
        exp_alerts:
          - exp_labels: {severity: critical, pool: chat, channel: production}
            exp_annotations:
              summary: This channel serves a contribution that was retracted after its promotion.
      - {eval_time: 7m, alertname: MergemeshChannelRetracted, exp_alerts: []}
  - name: two fleets that each agree are silent, and one does not hide the other's lost rollback
    interval: 1m
    input_series:
      - {series: 'mergemesh_fleet_info{instance="a", fleet="first"}', values: 1x20}
      - {series: 'mergemesh_fleet_info{instance="b", fleet="second"}', values: 1x20}
      - {series: 'mergemesh_served_digest{instance="a", pool="chat"}', values: 1x20}
      - {series: 'mergemesh_served_digest{instance="b", pool="chat"}', values: 2x20}
      - {series: 'mergemesh_settled_root{instance="a"}', values: 1x20}
      - {series: 'mergemesh_settled_root{instance="b"}', values: 2x20}
      - {series: 'mergemesh_channel_missing_payloads{instance="a", pool="chat", channel="prod"}', values: 0x20}
      - {series: 'mergemesh_channel_missing_payloads{instance="b", pool="chat", channel="prod"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: MergemeshFleetDisagrees, exp_alerts: []}
      - eval_time: 15m
        alertname: MergemeshChannelRollbackLost
        exp_alerts:
          - exp_labels: {severity: critical, fleet: second, pool: chat, channel: prod}
            exp_annotations:
              summary: No node has every payload of this channel's version, so a rollback to it may fail.
  - name: a disagreement names its fleet
    interval: 1m
    input_series:
      - {series: 'mergemesh_fleet_info{instance="a", fleet="first"}', values: 1x20}
      - {series: 'mergemesh_fleet_info{instance="b", fleet="first"}', values: 1x20}
      - {series: 'mergemesh_settled_root{instance="a"}', values: 1x20}
      - {series: 'mergemesh_settled_root{instance="b"}', values: 2x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: MergemeshFleetDisagrees
        exp_alerts:
          - exp_labels: {severity: critical, fleet: first}
            exp_annotations:
              summary: Nodes disagree on writes that are several minutes old.
  - name: a refused node fires while it dials any member
    interval: 1m
    input_series:
      - {series: 'mergemesh_outdated_peers{instance="a"}', values: 0 0 1 1 0x20}
      - {series: 'mergemesh_outdated_peers{instance="b"}', values: 0x5 1 1 0x16}
    alert_rule_test:
      - {eval_time: 1m, alertname: MergemeshOutdatedPeer, exp_alerts: []}
      - eval_time: 5m
        alertname: MergemeshOutdatedPeer
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The fleet refuses a node for its outdated release. `status --fleet` names it.
      - {eval_time: 20m, alertname: MergemeshOutdatedPeer, exp_alerts: []}
  - name: a foreign fleet fires once, whichever node has refused it, and ends with the union
    interval: 1m
    input_series:
      - {series: 'mergemesh_foreign_fleets{job="first", instance="a"}', values: 0 1 0 0}
      - {series: 'mergemesh_foreign_fleets{job="first", instance="b"}', values: 0 0 1 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: MergemeshForeignFleet, exp_alerts: []}
      - eval_time: 2m
        alertname: MergemeshForeignFleet
        exp_alerts:
          - exp_labels: {severity: critical, job: first}
            exp_annotations:
              summary: Nodes refuse another fleet that has their cluster key.
      - {eval_time: 3m, alertname: MergemeshForeignFleet, exp_alerts: []}
  - name: a certificate fires 14 days before its expiry, and a refused reload until the next one
    interval: 1m
    input_series:
      - {series: 'mergemesh_certificate_expiry_timestamp_seconds{instance="a"}', values: 1209700x2 9000000}
      - {series: 'mergemesh_reload_failed{instance="a"}', values: 0 0 1 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: MergemeshCertificateExpiring, exp_alerts: []}
      - eval_time: 2m
        alertname: MergemeshCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: This node's HTTPS certificate expires within 14 days. Replace it and send SIGHUP.
      - eval_time: 2m
        alertname: MergemeshReloadFailed
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: This node refused its key or certificate files, and may not restart with them. Its log has the cause.
      - {eval_time: 3m, alertname: MergemeshCertificateExpiring, exp_alerts: []}
      - {eval_time: 3m, alertname: MergemeshReloadFailed, exp_alerts: []}
  - name: a rotation fires only while nodes stay on different keys
    interval: 1m
    input_series:
      - {series: 'mergemesh_cluster_key_in_use{instance="a", fingerprint="new"}', values: 0x40 1x60}
      - {series: 'mergemesh_cluster_key_in_use{instance="b", fingerprint="new"}', values: 0x80 1x20}
      - {series: 'mergemesh_cluster_key_in_use{instance="c", fingerprint="other"}', values: 1x100}
    alert_rule_test:
      - {eval_time: 60m, alertname: MergemeshRotationStalled, exp_alerts: []}
      - eval_time: 75m
        alertname: MergemeshRotationStalled
        exp_alerts:
          - exp_labels: {severity: warning, fingerprint: new}
            exp_annotations:
              summary: Nodes of one fleet use different cluster keys, so alerts compare them separately. Finish the rotation.
      - {eval_time: 85m, alertname: MergemeshRotationStalled, exp_alerts: []}
