package main

import (
	"io/fs"
	"os"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

var repository = os.DirFS("../..")

func readRepositoryFile(t *testing.T, name string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(content)
}

// forEachManualMatch calls check with the groups of each match of pattern in each page of the manual.
func forEachManualMatch(t *testing.T, pattern string, check func(page string, groups []string)) {
	t.Helper()
	pages, err := fs.Glob(repository, "docs/*.md")
	require.NoError(t, err)
	expression := regexp.MustCompile(pattern)
	matchCount := 0
	for _, page := range append(pages, "README.md", "CHANGELOG.md", "api/websocket.md", "tools/testbed/README.md") {
		for _, match := range expression.FindAllStringSubmatch(readRepositoryFile(t, page), -1) {
			matchCount++
			check(page, match[1:])
		}
	}
	if matchCount == 0 {
		t.Fatalf("no page matches %s", pattern)
	}
}

// listAnchors returns the fragment identifiers of the headings in markdown.
func listAnchors(markdown string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, match := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(markdown, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestManualLinksResolve(t *testing.T) {
	forEachManualMatch(t, `\]\(([^):#]*)#?([^):]*)\)`, func(page string, groups []string) {
		target := page
		if groups[0] != "" {
			target = path.Join(path.Dir(page), groups[0])
		}
		anchor := groups[1]
		if _, err := fs.Stat(repository, target); err != nil {
			t.Errorf("%s links to %s, which does not exist", page, target)
		} else if anchor != "" && !slices.Contains(listAnchors(readRepositoryFile(t, target)), anchor) {
			t.Errorf("%s links to %s#%s, which is no heading", page, target, anchor)
		}
	})
}

func TestManualNamesExistingFilesAndIdentifiers(t *testing.T) {
	const sourcePath = `((?:api|cmd|deploy|internal|proto|scenarios|test|tools|web)(?:/\w[\w@-]*)+(?:\.\w+)*)`
	forEachManualMatch(t, "[` (](?:\\./)?"+sourcePath, func(page string, groups []string) {
		isPlaceholder := strings.Contains(groups[0], "NAME")
		if _, err := fs.Stat(repository, groups[0]); err != nil && !isPlaceholder {
			t.Errorf("%s names %s, which does not exist", page, groups[0])
		}
	})
	forEachManualMatch(t, "`(\\w+)`\\s+in\\s+`"+sourcePath+"`", func(page string, groups []string) {
		content, err := fs.ReadFile(repository, groups[1])
		if err == nil && !regexp.MustCompile(`\b`+groups[0]+`\b`).Match(content) {
			t.Errorf("%s names %s in %s, which does not contain it", page, groups[0], groups[1])
		}
	})
}

func TestManualNamesExistingTests(t *testing.T) {
	var sources strings.Builder
	for _, directory := range []string{"api", "cmd", "internal", "test", "tools"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, "_test.go") {
				sources.WriteString(readRepositoryFile(t, name))
			}
			return err
		}))
	}
	// An ellipsis ends the prefix of a name.
	forEachManualMatch(t, "`((?:Test|Benchmark)[A-Z]\\w+)(…|\\.\\.\\.|)`", func(page string, groups []string) {
		declaration := "func " + groups[0]
		if groups[1] == "" {
			declaration += "("
		}
		if !strings.Contains(sources.String(), declaration) {
			t.Errorf("%s names the test %s, which does not exist", page, groups[0])
		}
	})
}

// findSubcommand returns the deepest command below parent that words begin with, or parent.
func findSubcommand(parent *kong.Node, words []string) *kong.Node {
	for _, child := range parent.Children {
		if len(words) > 0 && child.Name == words[0] {
			return findSubcommand(child, words[1:])
		}
	}
	return parent
}

func TestManualUsesExistingCommandsAndFlags(t *testing.T) {
	parser, err := kong.New(&commandLine{})
	require.NoError(t, err)
	forEachManualMatch(t, "(?m)(?:^ *|(`)|go run ./cmd/)steer ([a-z](?:\\\\\n|[^`#|;\n])*)", func(page string, groups []string) {
		words := strings.Fields(groups[1])
		command := findSubcommand(parser.Model.Node, words)
		// A line of prose may also begin with the product's name.
		if command == parser.Model.Node && groups[0] != "" {
			t.Errorf("%s uses steer %s, which is no command", page, words[0])
		}
		flags := slices.Concat(command.AllFlags(false)...)
		for _, word := range words {
			name, _, _ := strings.Cut(word, "=")
			isDefined := slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return "--"+flag.Name == name })
			if strings.HasPrefix(name, "--") && !isDefined {
				t.Errorf("%s passes %s to steer %s, which has no such flag", page, name, command.Path())
			}
		}
	})
}

// listYAMLKeys returns the keys of all structs that a value of valueType can contain.
func listYAMLKeys(valueType reflect.Type) (keys []string) {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return listYAMLKeys(valueType.Elem())
	case reflect.Struct:
		for field := range valueType.Fields() {
			if tag, hasTag := field.Tag.Lookup("yaml"); hasTag && tag != "-" {
				key, _, _ := strings.Cut(tag, ",")
				keys = append(append(keys, key), listYAMLKeys(field.Type)...)
			}
		}
	}
	return keys
}

func TestManualNamesEveryFieldOfTheInputFiles(t *testing.T) {
	// An inlined struct has no key, and prepaid_seats is only parsed so that stored settings open.
	isNamed := map[string]bool{"": true, "prepaid_seats": true}
	identifier := regexp.MustCompile(`\w+`)
	forEachManualMatch(t, "(?s)```yaml(.*?)```|```.*?```|`([^`]+)`", func(page string, groups []string) {
		for _, word := range identifier.FindAllString(groups[0]+groups[1], -1) {
			isNamed[word] = isNamed[word] || strings.HasPrefix(page, "docs/")
		}
	})
	for _, fileType := range []reflect.Type{reflect.TypeFor[config.Deployment](), reflect.TypeFor[scenario.Scenario]()} {
		for _, key := range listYAMLKeys(fileType) {
			if !isNamed[key] {
				t.Errorf("no page of docs/ names the key %s of %s", key, fileType)
			}
		}
	}
}

func TestQuickStartDeploymentIsValid(t *testing.T) {
	// This stands for the output of steer channel, which the page appends to the file.
	const channel = "  - {name: sport, renditions: [{codec: avc, kbps: 330, bandwidth_kbps: [330]}]}\n"
	forEachManualMatch(t, `(?s)cat > deployment.yaml <<'END'\n(.*?)END\n`, func(page string, groups []string) {
		deployment, err := config.Parse(page, []byte(groups[0]+channel))
		require.NoError(t, err)
		if warnings := topology.New(deployment).ListWarnings(); len(warnings) != 1 || !strings.HasPrefix(warnings[0], topology.NoStandbyWarning) {
			t.Errorf("%s: warnings %q, expected only the one about standbys", page, warnings)
		}
	})
}
