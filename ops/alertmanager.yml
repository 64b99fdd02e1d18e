# One notification for each broken rule, and one for all the nodes that an outage stalls.
# Add your receivers, and route by your rules' own labels.
route:
  receiver: nobody
  group_by: [alertname, rule]
  group_wait: 10s

receivers:
  - name: nobody
