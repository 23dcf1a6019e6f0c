// Bundles the page into ../static, with the licences of the libraries that went into it.
import { build } from "esbuild";
import fs from "node:fs";

const { metafile } = await build({
  entryPoints: { app: "main.js", index: "index.html", icon: "icon.svg" },
  loader: { ".html": "copy", ".svg": "copy" },
  outdir: "../static",
  bundle: true,
  minify: true,
  format: "esm",
  metafile: true,
});

const libraries = new Set(Object.keys(metafile.inputs).flatMap((path) => path.match(/^node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? []));
const notices = [...libraries].sort().map((dir) => {
  const { name, version, license } = JSON.parse(fs.readFileSync(`${dir}/package.json`));
  const file = fs.readdirSync(dir).find((f) => /^licen[cs]e/i.test(f));
  // Fanout's own LICENSE has the text of Apache-2.0.
  const text = file && license !== "Apache-2.0" ? fs.readFileSync(`${dir}/${file}`, "utf8").trim() : "";
  return `== ${name} ${version} (${license})\n\n${text}\n`;
});
fs.writeFileSync("../static/licences.txt", notices.join("\n"));
