/** A trader's arithmetic, in WebAssembly. Pages that only verify results do without it. */
import sodium from "libsodium-wrappers-sumo";

await sodium.ready;

export { sodium };
