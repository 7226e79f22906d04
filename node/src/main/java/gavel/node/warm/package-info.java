/** Gets a validator's JVM ready for a rush: its code compiled, and its heap in memory. */
package gavel.node.warm;
