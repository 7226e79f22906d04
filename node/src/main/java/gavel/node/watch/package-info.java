/** What an administrator sees of a running process: its health, its metrics, and the doctor. */
package gavel.node.watch;
