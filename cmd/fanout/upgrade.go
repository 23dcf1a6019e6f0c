package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/terminal"
)

// finishUpgradePath is under /api/v1/.
const finishUpgradePath = "upgrade/finish"

func upgradeCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	finish := cmd.Flag("finish", "Raise the cluster's version, once every node runs the new release. The release before cannot run the cluster after that.").Bool()
	return withClient(cmd, func(ctx context.Context, c *client.Client) (err error) {
		var now api.Upgrade
		if *finish {
			err = c.Post(ctx, finishUpgradePath, &now)
		} else {
			_, err = c.Get(ctx, "upgrade", nil, &now)
		}
		if status, ok := errors.AsType[*client.StatusError](err); ok && status.Code == http.StatusNotFound {
			return fmt.Errorf("%w: --url is not a query node, or it runs release 0.1.0, which you upgrade by stopping every node", err)
		}
		if err == nil {
			terminal.PrintUpgrade(os.Stdout, now)
		}
		return err
	})
}
