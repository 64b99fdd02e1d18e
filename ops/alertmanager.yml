# One notification for each broken rule, and one for all the nodes that an outage stalls.
# Add your receivers, and route by your rules' own labels.
route:
  receiver: nobody
  group_by: [alertname, rule]
  # Keep this under a minute, which is the shortest that an alert of ./obligo alert lasts.
  group_wait: 10s
  routes:
    - matchers: [alertname="ObligoWatchdog"]
      receiver: dead-mans-switch
      group_interval: 30s
      repeat_interval: 30s

receivers:
  - name: nobody
  # Give this the webhook of a service that pages when it has not been called for 90 seconds.
  - name: dead-mans-switch
