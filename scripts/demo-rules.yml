# The rules of `make demo`. On its synthetic fleet, one alert fires, one is pending and one is quiet.
groups:
  - name: traffic
    interval: 10s
    rules:
      - record: region:http_requests:rate5m
        expr: sum by (region) (rate(http_requests_total[5m]))
      - alert: ServerErrors
        expr: topk(1, sum by (job) (rate(http_requests_total{status=~"5.."}[5m]))) > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.job }} fails {{ $value | humanize }} requests a second, more than any other service.'
      - alert: BusyRegion
        expr: topk(2, sum by (region) (rate(http_requests_total[5m]))) > 100
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.region }} serves {{ $value | humanize }} requests a second.'
  - name: targets
    interval: 10s
    rules:
      - alert: JobDown
        expr: max by (job) (up) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: 'No target of {{ $labels.job }} answers.'
