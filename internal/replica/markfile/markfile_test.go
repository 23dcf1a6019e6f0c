package markfile

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/shm"
)

// run starts a store's process, which saves some marks. It returns those that the process found.
func run(t *testing.T, shared, folder, marks string) Found {
	f, found, err := Open(shared, folder)
	require.NoError(t, err)
	require.NoError(t, Claim(folder, f))
	require.NoError(t, f.Save([]byte(marks)))
	require.NoError(t, f.Close())
	return found
}

func filesIn(t *testing.T, shared string) []string {
	paths, err := filepath.Glob(filepath.Join(shared, "*", "*"))
	require.NoError(t, err)
	return paths
}

func TestAProcessFindsTheLastMarks(t *testing.T) {
	shared, folder := t.TempDir(), t.TempDir()
	require.Empty(t, run(t, shared, folder, "the long first ones"))
	require.Equal(t, Found{Own: []byte("the long first ones")}, run(t, shared, folder, "short"))
	require.Equal(t, Found{Own: []byte("short")}, run(t, shared, folder, "third"))
}

func TestNoMarksPassForAnotherFolder(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, shared, folder string) string{
		"a copy in its place": func(t *testing.T, _, folder string) string {
			require.NoError(t, os.Rename(folder, folder+".old"))
			require.NoError(t, os.CopyFS(folder, os.DirFS(folder+".old")))
			return folder
		},
		"it has moved": func(t *testing.T, _, folder string) string {
			require.NoError(t, os.Rename(folder, folder+".new"))
			return folder + ".new"
		},
		"it has been on another machine": func(t *testing.T, _, folder string) string {
			run(t, t.TempDir(), folder, "elsewhere")
			return folder
		},
		"its store has run without marks": func(t *testing.T, _, folder string) string {
			require.NoError(t, Claim(folder, nil))
			return folder
		},
		"the file is torn": func(t *testing.T, shared, folder string) string {
			path := filesIn(t, shared)[0]
			saved, err := os.ReadFile(path)
			require.NoError(t, err)
			saved[len(saved)-9]++
			require.NoError(t, os.WriteFile(path, saved, 0o600))
			return folder
		},
	} {
		t.Run(name, func(t *testing.T) {
			shared, folder := t.TempDir(), t.TempDir()
			run(t, shared, folder, "first")
			folder = harm(t, shared, folder)
			found := run(t, shared, folder, "second")
			require.Empty(t, found.Own)
			require.Equal(t, name != "it has moved" && name != "the file is torn", string(found.Others) == "first")
			require.Equal(t, Found{Own: []byte("second")}, run(t, shared, folder, "third"))
		})
	}
}

func TestMarksDoNotPileUp(t *testing.T) {
	shared, kept := t.TempDir(), t.TempDir()
	run(t, shared, kept, "kept")
	for range 10 {
		folder := t.TempDir()
		run(t, shared, folder, "gone")
		require.NoError(t, os.RemoveAll(folder))
	}
	require.Equal(t, Found{Own: []byte("kept")}, run(t, shared, kept, "kept"))
	require.Len(t, filesIn(t, shared), 1)
}

func TestADirectoryThatAnotherUserCouldWriteIsRefused(t *testing.T) {
	for name, plant := range map[string]func(t *testing.T, path string){
		"it is open to all": func(t *testing.T, path string) {
			require.NoError(t, os.Mkdir(path, 0o700))
			require.NoError(t, os.Chmod(path, 0o777))
		},
		"it is a link": func(t *testing.T, path string) { require.NoError(t, os.Symlink(t.TempDir(), path)) },
		"it is theirs": func(t *testing.T, path string) {
			if os.Geteuid() != 0 {
				t.Skip("only root can give a directory away")
			}
			require.NoError(t, os.Mkdir(path, 0o700))
			require.NoError(t, os.Chown(path, 12345, 12345))
		},
	} {
		t.Run(name, func(t *testing.T) {
			shared := t.TempDir()
			plant(t, filepath.Join(shared, fmt.Sprint("fanout-marks-", os.Geteuid())))
			_, _, err := Open(shared, t.TempDir())
			require.ErrorContains(t, err, "only this user can write")
		})
	}
}

func TestAnothersMarksOutlastAStartThatSavesNone(t *testing.T) {
	shared, folder := t.TempDir(), t.TempDir()
	run(t, shared, folder, "first")
	require.NoError(t, Claim(folder, nil))
	f, _, err := Open(shared, folder)
	require.NoError(t, err)
	require.NoError(t, Claim(folder, f))
	require.NoError(t, f.Close())
	require.Equal(t, Found{Others: []byte("first")}, run(t, shared, folder, "second"))
	require.NoError(t, shm.Forget(shared, folder))
	require.Empty(t, run(t, shared, folder, "third"))
}
