package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lang/trial"
)

func (a *app) test() *cobra.Command {
	return &cobra.Command{
		Use: "test PROGRAM", Short: "Run a program's cases on a virtual clock", Args: takes(1, 1), ValidArgsFunction: completePrograms,
		Long: "Test runs the cases in NAME.test.hcl against the program NAME.hcl. It needs no Body and touches no\n" +
			"device: a case feeds inputs and sources, lets time pass, and checks outputs and effects.",
		RunE: func(_ *cobra.Command, args []string) error {
			results, err := trial.RunFile(args[0], a.registry)
			if err != nil {
				return badProgram(err)
			}
			failed := 0
			for _, result := range results {
				if result.Passed {
					err = a.say(result, "ok    %s", result.Case)
				} else {
					failed++
					err = a.say(result, "FAIL  %s\n      %s", result.Case, strings.ReplaceAll(result.Failure, "\n", "\n      "))
				}
				if err != nil {
					return err
				}
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d cases failed", failed, len(results))
			}
			return nil
		},
	}
}
