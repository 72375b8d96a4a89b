# Where the time goes

The question for one idle machine of 32 cores: at full size, do the workers and planners compute or wait, for what, and what ends last?
