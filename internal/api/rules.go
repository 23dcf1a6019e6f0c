package api

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/rules"
)

func (s *server) rules(c *call) error {
	f := rules.Filter{Tenants: c.tenants.Names(), Files: c.Form["file[]"], Groups: c.Form["rule_group[]"], Names: c.Form["rule_name[]"], Match: c.Form["match[]"]}
	kind, known := strings.ToLower(c.Form.Get("type")), false
	if f.Type, known = map[string]string{"": "", "alert": "alerting", "record": "recording"}[kind]; !known {
		c.check("type", fmt.Errorf("not supported value %q", kind))
	}
	if text := c.Form.Get("exclude_alerts"); text != "" {
		var err error
		f.WithoutAlerts, err = strconv.ParseBool(strings.ToLower(text))
		c.check("exclude_alerts", err)
	}
	if c.err != nil {
		return c.err
	}
	groups, warnings, err := s.Rules.Status(c.Context(), f, c.account)
	if err != nil {
		return err
	}
	data := c.pageOf(groups)
	if c.err != nil {
		return c.err
	}
	return c.reply(func(e *response.Encoder) { e.Marshal(data) }, warnings, nil)
}

// pageOf returns the groups that group_limit and group_next_token ask for.
func (c *call) pageOf(groups []rules.GroupStatus) object {
	tokenOf := func(g rules.GroupStatus) string {
		name := g.File + "\x00" + g.Name
		if len(c.tenants.Names()) > 1 {
			name = g.Tenant + "\x00" + name
		}
		return strconv.FormatUint(xxhash.Sum64String(name), 16)
	}
	data := object{"groups": append([]rules.GroupStatus{}, groups...)}
	token := c.Form.Get("group_next_token")
	if token == "" && c.Form.Get("group_limit") == "" {
		return data
	}
	limit, err := strconv.Atoi(c.Form.Get("group_limit"))
	if err != nil || limit <= 0 {
		c.check("group_limit", errors.New("it must be a number greater than 0"))
		return nil
	}
	first := slices.IndexFunc(groups, func(g rules.GroupStatus) bool { return token == "" || tokenOf(g) == token })
	if first < 0 {
		if token != "" {
			c.check("group_next_token", errors.New("no group has it: the rule files may have changed"))
		}
		return data
	}
	page, more := truncate(groups[first:], limit)
	if data["groups"] = page; more {
		data["groupNextToken"] = tokenOf(groups[first+limit])
	}
	return data
}

func (s *server) alerts(c *call) error {
	groups, warnings, err := s.Rules.Status(c.Context(), rules.Filter{Tenants: c.tenants.Names(), OnlyActive: true}, c.account)
	if err != nil {
		return err
	}
	alerts := []rules.Alert{}
	for _, g := range groups {
		for _, rule := range g.Rules {
			if rule.Alerting != nil {
				alerts = append(alerts, rule.Alerts...)
			}
		}
	}
	return c.reply(func(e *response.Encoder) { e.Marshal(object{"alerts": alerts}) }, warnings, nil)
}

func (s *server) alertmanagers(c *call) error {
	active := []object{}
	for _, u := range s.Rules.ActiveAlertmanagers() {
		active = append(active, object{"url": u.String()})
	}
	return c.replyWith(object{"activeAlertmanagers": active, "droppedAlertmanagers": []object{}})
}
