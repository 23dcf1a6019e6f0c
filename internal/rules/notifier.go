package rules

import (
	"fmt"
	"net/url"

	httpconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/notifier"
)

func parseURLs(texts []string) (urls []*url.URL, err error) {
	for _, text := range texts {
		u, err := url.Parse(text)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("--alertmanager-url is %q: give one such as http://alertmanager:9093", text)
		}
		urls = append(urls, u)
	}
	return urls, nil
}

// startNotifier starts Prometheus's notifier, which queues each alert for every Alertmanager.
func startNotifier(c Config) (*notifier.Manager, error) {
	var settings config.Config
	targets := map[string][]*targetgroup.Group{}
	urls, err := parseURLs(c.Alertmanagers)
	if err != nil {
		return nil, err
	}
	for _, u := range urls {
		one := config.DefaultAlertmanagerConfig
		one.Scheme, one.PathPrefix = u.Scheme, u.Path
		if password, ok := u.User.Password(); ok {
			one.HTTPClientConfig.BasicAuth = &httpconfig.BasicAuth{Username: u.User.Username(), Password: httpconfig.Secret(password)}
		}
		settings.AlertingConfig.AlertmanagerConfigs = append(settings.AlertingConfig.AlertmanagerConfigs, &one)
		key := fmt.Sprint("config-", len(targets)) // as the notifier names it
		targets[key] = []*targetgroup.Group{{Targets: []model.LabelSet{{model.AddressLabel: model.LabelValue(u.Host)}}}}
	}
	// A queue drops its oldest alerts once it is full, so it has room for all that the groups can keep.
	capacity := int(max(10_000, c.Pool.Size()/keptShare/resolvedFootprint.of(100)))
	m := notifier.NewManager(&notifier.Options{QueueCapacity: capacity, DrainOnShutdown: true, Registerer: c.Registerer}, model.UTF8Validation, c.Logger)
	if err := m.ApplyConfig(&settings); err != nil {
		return nil, fmt.Errorf("--alertmanager-url: %w", err)
	}
	updates := make(chan map[string][]*targetgroup.Group)
	go m.Run(updates)
	updates <- targets
	return m, nil
}

// ActiveAlertmanagers returns where this node sends alerts.
func (r *Ruler) ActiveAlertmanagers() []*url.URL { return r.notifier.Alertmanagers() }
