# One notification for each broken rule, and one for all the nodes that an outage stalls.
# Put in your receivers' addresses, without which Alertmanager does not start, and route by your rules' own labels.
route:
  receiver: pager
  group_by: [alertname, rule]
  # Keep both well under a minute, which is the shortest that an alert of ./obligo alert lasts.
  # Alertmanager looks at a group only so often, and pages nobody for what ends between two looks.
  group_wait: 10s
  group_interval: 30s
  routes:
    - matchers: [alertname="ObligoWatchdog"]
      receiver: dead-mans-switch
      repeat_interval: 30s

receivers:
  - name: pager
    webhook_configs: [{url: YOUR-PAGER}]
  # Give this the webhook of a service that pages when it has not been called for 90 seconds.
  - name: dead-mans-switch
    webhook_configs: [{url: YOUR-DEAD-MANS-SWITCH}]
