/** An organisation's spare: it follows the log, watches its validator's processes, and replaces one that is gone. */
package gavel.node.spare;
