# An example for the Prometheus server. Copy alerts.yml and the cluster's ca.crt beside it.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tracksplit
    scrape_interval: 5s
    scheme: https
    tls_config:
      ca_file: ca.crt
      # Every node's certificate holds this name, also where --hosts does not list the machine.
      server_name: localhost
    static_configs:
      - targets: # The --metrics-listen address of every node.
          - control-a.example.com:7409
          - control-a.example.com:7439
