// The PromQL editor, with completion from the cluster's own names.
import { autocompletion, closeBrackets, closeBracketsKeymap } from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap, insertNewlineAndIndent } from "@codemirror/commands";
import { bracketMatching, syntaxHighlighting } from "@codemirror/language";
import { setDiagnostics } from "@codemirror/lint";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import { tagHighlighter, tags } from "@lezer/highlight";
import { PromQLExtension } from "@prometheus-io/codemirror-promql";
import { fetchAsTenant } from "../tenant.js";

// Classes, so that the colours can live with the themes in query.css.
const highlighter = tagHighlighter([
  { tag: tags.function(tags.variableName), class: "function" },
  { tag: [tags.operatorKeyword, tags.modifier, tags.logicOperator], class: "keyword" },
  { tag: tags.labelName, class: "label" },
  { tag: tags.string, class: "string" },
  { tag: tags.number, class: "number" },
  { tag: tags.comment, class: "comment" },
]);

/** @param {HTMLElement} parent @param {() => void} run */
export function newEditor(parent, run) {
  // The server judges queries; a linter here would know neither its version nor its features.
  const promql = new PromQLExtension().activateLinter(false).setComplete({
    remote: { url: new URL(".", location.href).href.slice(0, -1), fetchFn: fetchAsTenant, lookbackInterval: 60 * 60 * 1000 },
  });
  const view = new EditorView({
    parent,
    extensions: [
      keymap.of([
        { key: "Enter", run: () => (run(), true), shift: insertNewlineAndIndent },
        ...closeBracketsKeymap,
        ...defaultKeymap,
        ...historyKeymap,
      ]),
      history(),
      autocompletion({ selectOnOpen: false }),
      closeBrackets(),
      bracketMatching(),
      syntaxHighlighting(highlighter),
      placeholder("PromQL. Enter runs it, and Shift+Enter starts a new line."),
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({ "aria-label": "PromQL" }),
      promql.asExtension(),
    ],
  });
  return {
    focus: () => view.focus(),
    get: () => view.state.doc.toString(),
    set: (/** @type {string} */ text) => view.dispatch({ changes: { from: 0, to: view.state.doc.length, insert: text }, selection: { anchor: text.length } }),
    /** Underlines the place that a parse error names. @param {string} message */
    blame(message) {
      const { doc } = view.state;
      const [, line, column] = message.match(/(\d+):(\d+): parse error/)?.map(Number) ?? [];
      /** @type {import("@codemirror/lint").Diagnostic[]} */
      const marks = [];
      if (line <= doc.lines) {
        const { from: start, text } = doc.line(line);
        const before = new TextDecoder().decode(new TextEncoder().encode(text).subarray(0, Math.max(0, column - 1))); // The column counts bytes.
        const from = Math.max(0, Math.min(start + before.length, doc.length - 1));
        marks.push({ from, to: view.state.wordAt(from)?.to ?? Math.min(from + 1, doc.length), severity: "error", message });
      }
      view.dispatch(setDiagnostics(view.state, marks));
    },
  };
}
