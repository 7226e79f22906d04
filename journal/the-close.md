# The close
