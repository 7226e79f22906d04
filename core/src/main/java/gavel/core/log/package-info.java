/** The control log: agreement in the first shard, and following it everywhere. */
package gavel.core.log;
