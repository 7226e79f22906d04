/**
 * Builds the board and the desk into the Java modules that serve them. The output is committed, so that building Gavel
 * needs no Node.js. With --check it writes nothing, and fails if what is committed is out of date.
 */
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { build } from "esbuild";

const WEB = resolve(import.meta.dirname, "..");
const PAGES = {
  board: "../node/src/main/resources/gavel/node/web/board",
  desk: "../cli/src/main/resources/gavel/cli/desk/desk",
};

/** Their licences ask that the notice goes with every copy. */
function notices(inputs: string[]): string {
  const libraries = new Set(inputs.flatMap((input) => /^node_modules\/(@[^/]+\/)?[^/]+/.exec(input)?.[0] ?? []));
  return [...libraries]
    .sort()
    .map(
      (library) =>
        `/*! ${library.replace("node_modules/", "")}\n\n${readFileSync(resolve(WEB, library, "LICENSE"))}*/\n`,
    )
    .join("");
}

for (const [page, outdir] of Object.entries(PAGES)) {
  const { outputFiles, metafile } = await build({
    absWorkingDir: WEB,
    entryPoints: [`src/${page}/main.tsx`, `src/${page}/index.html`],
    loader: { ".html": "copy" },
    outdir,
    bundle: true,
    minify: true,
    format: "esm",
    legalComments: "none",
    metafile: true,
    write: false,
  });
  for (const { path, text } of outputFiles) {
    const content = path.endsWith(".js") ? text + notices(Object.keys(metafile.inputs)) : text;
    if (!process.argv.includes("--check")) {
      mkdirSync(dirname(path), { recursive: true });
      writeFileSync(path, content);
    } else if (readFileSync(path, "utf8") !== content) {
      console.error(`${path} is out of date: run 'npm run bundle' in web/`);
      process.exitCode = 1;
    }
  }
}
